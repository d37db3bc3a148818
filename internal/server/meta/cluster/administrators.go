package cluster

// The authority certifies administrators offline. The cluster records each name at its first connection, so that the
// revocation of a mistyped name can be told from a real one.

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	// recordTimeout bounds the delay of an administrator's first connection.
	recordTimeout = timing.QueryTimeout
	// maxKnownNames bounds RevokeAdministratorResponse.KnownNames.
	maxKnownNames = 256
)

func encodeAdministratorKey(name string) []byte { return append([]byte{prefixAdministrator}, name...) }

// noteAdministrator records peer if it is a new administrator. After a failure, its next connection does.
func (s *service) noteAdministrator(ctx context.Context, peer rpc.Peer) {
	if peer.Role != rpc.RoleClient || peer.IsMember {
		return
	}
	isRecorded := false
	_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
		isRecorded = reader.Get(encodeAdministratorKey(peer.Name)) != nil
		return nil
	})
	if !isRecorded {
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		_, _ = routing.Call(ctx, s.config.Router, format.ClusterGroup, wire.RecordAdministrator, &wire.RecordAdministratorRequest{Name: peer.Name})
	}
}

func (s *service) handleRecordAdministrator(ctx context.Context, caller rpc.Peer, request *wire.RecordAdministratorRequest) (*wire.Empty, error) {
	if err := cmp.Or(s.config.Router.CheckCaller(caller), validateName("administrator name", request.Name)); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{RecordAdministrator: request.Name}).err
}

func (s *service) handleRevokeAdministrator(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.RevokeAdministratorRequest) (*wire.RevokeAdministratorResponse, error) {
	if err := validateName("administrator name", request.Name); err != nil {
		return nil, err
	}
	if request.Name == peer.Name {
		return nil, errcode.New(errcode.InvalidArgument, "administrator %q cannot revoke its own certificate", peer.Name)
	}
	if err := s.proposeAccessChange(ctx, origin, peer, &wire.MemberCommand{RevokeAdministrator: request}); err != nil {
		return nil, err
	}
	// A server that has not answered has not stored the revocation, and may still admit requests of access.ScopeRescue.
	unconfirmed, err := s.refreshGates(ctx)
	if err != nil {
		return nil, err
	}
	response := &wire.RevokeAdministratorResponse{UnconfirmedServers: unconfirmed}
	if response.UnconfirmedShards, err = s.commitBarriers(ctx); err != nil {
		return nil, err
	}
	return response, s.group.ReadLocal(func(reader kv.Reader) error {
		response.IsUnknown = reader.Get(encodeAdministratorKey(request.Name)) == nil
		if response.IsUnknown {
			revoked := readRevokedAdministrators(reader)
			scanPrefix(reader, []byte{prefixAdministrator}, nil, func(name, _ []byte) bool {
				if !slices.Contains(revoked, string(name)) {
					response.KnownNames = append(response.KnownNames, string(name))
				}
				return len(response.KnownNames) < maxKnownNames
			})
		}
		return nil
	})
}
