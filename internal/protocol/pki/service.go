package pki

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// syncTimeout bounds one exchange of credentials.
const syncTimeout = timing.FailoverTimeout

// SyncMethod is wire.SyncMetaCredentials or wire.SyncStorageCredentials.
type SyncMethod = *rpc.Method[wire.ServerCredentials, wire.ServerCredentials]

// HandleSync serves a SyncMethod. s is nil on a network without certificates.
func (s *Store) HandleSync(_ context.Context, _ rpc.Peer, request *wire.ServerCredentials) (*wire.ServerCredentials, error) {
	if s == nil {
		return &wire.ServerCredentials{}, nil
	}
	err := s.AddRevocations(request.Revocations)
	if err == nil && len(request.Certificate) > 0 {
		err = s.InstallCertificate([][]byte{bytes.Clone(request.Certificate)})
	}
	current := s.GetCredentials()
	return &wire.ServerCredentials{Revocations: s.ListRevocations(), Certificate: current.certificate.Raw, ExpiryUnixSeconds: current.GetExpiry().Unix()}, err
}

// HandleMemberRenewal serves wire.RenewMemberCertificate, for the key that the caller has proved to
// hold. s is nil on a network without certificates.
func (s *Store) HandleMemberRenewal(_ context.Context, caller rpc.Peer, _ *wire.Empty) (*wire.CertificateChain, error) {
	key, err := hex.DecodeString(caller.Name)
	if err != nil || !caller.IsMember {
		return nil, errcode.New(errcode.InvalidArgument, "client %q is not a member's device, so only the authority can renew its certificate", caller.Name)
	}
	chain, err := s.IssueMember(key)
	return &wire.CertificateChain{Certificates: chain}, err
}

// IssueMember is Credentials.IssueMember with the current credentials. A nil s issues an empty chain.
func (s *Store) IssueMember(publicKey []byte) ([][]byte, error) {
	if s == nil {
		return nil, nil
	}
	return s.GetCredentials().IssueMember(publicKey)
}

// SyncWithServer sends request to a server, adopts its revocations and returns its certificate.
func (s *Store) SyncWithServer(ctx context.Context, pool *rpc.Pool, method SyncMethod, address string, request *wire.ServerCredentials) (certificate []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	response, err := method.Call(ctx, pool, address, request)
	if err != nil {
		return nil, err
	}
	return response.Certificate, s.AddRevocations(response.Revocations)
}

// SyncWithMetaServers sends the known revocations to every metadata server, and adopts theirs.
func (s *Store) SyncWithMetaServers(ctx context.Context, pool *rpc.Pool, addresses []string) error {
	revocations := s.ListRevocations()
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if _, err := s.SyncWithServer(ctx, pool, wire.SyncMetaCredentials, address, &wire.ServerCredentials{Revocations: revocations}); err != nil {
				failures[index] = fmt.Errorf("server %s: %w", address, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}
