package deployment

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// AddAdministrator writes, at path, the configuration of a new administrator of the cluster who may
// create volumes. If path exists, it returns that configuration.
func AddAdministrator(ctx context.Context, directory, path, name string, recovery *keyring.Identity, warn func(error)) (*config.File, error) {
	if name == administratorName || name == keyring.RecoveryName {
		return nil, errcode.New(errcode.InvalidArgument, "administrator name %q is taken; a new name allows the old keys to be revoked", name)
	}
	if existing, err := config.Load(path); !errors.Is(err, fs.ErrNotExist) {
		return existing, err
	}
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err != nil {
		return nil, err
	}
	file, err := config.NewFile(path, nil, recovery.VerifyingKey())
	if err != nil {
		return nil, err
	}
	identity, err := config.CreateIdentity(file.Keys.Identity, "")
	if err != nil {
		return nil, err
	}
	trust, err := keyring.ApproveCreator(recovery, name, identity)
	if err != nil {
		return nil, err
	}
	keyDirectory := filepath.Dir(file.Keys.Identity)
	file.TLS = getTLSPaths(keyDirectory)
	file.Keys.CreatorApproval = base64.StdEncoding.EncodeToString(trust.CreatorApproval)
	file.Keys.RecoveryRecipient = filepath.Join(keyDirectory, "recovery-recipient.txt")
	if err := ensureCredentials(authority, rpc.Peer{Role: rpc.RoleClient, Name: name}, keyDirectory); err != nil {
		return nil, err
	}
	if err := os.WriteFile(file.Keys.RecoveryRecipient, fmt.Appendln(nil, trust.Recovery), 0o600); err != nil {
		return nil, err
	}
	if file.MetaAddresses, err = listMetaAddresses(ctx, directory, file.TLS, warn); err != nil {
		return nil, err
	}
	return file, file.Write(path)
}

// ensureCredentials is issueCredentials for a directory in which an interrupted call may have left files. It keeps
// complete credentials of peer, removes incomplete ones, and fails on any others.
func ensureCredentials(authority *pki.Authority, peer rpc.Peer, directory string) error {
	paths := getTLSPaths(directory)
	var incompletePaths []string
	if _, err := pki.ReadAuthority(paths.Authority); errors.Is(err, errcode.InvalidArgument) {
		incompletePaths = append(incompletePaths, paths.Authority)
	}
	switch holder, err := pki.ReadHolder(paths.Certificate); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.InvalidArgument):
		incompletePaths = append(incompletePaths, paths.Key, paths.Certificate)
	case err == nil && holder == peer:
		if stored, err := pki.LoadCredentials(paths.Authority, paths.Certificate, paths.Key); err == nil && authority.HasIssued(stored.GetCertificate()) {
			return nil
		}
		fallthrough
	default:
		return errcode.New(errcode.Exists, "%s has the credentials of another configuration; give another path", directory)
	}
	for _, path := range incompletePaths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return issueCredentials(authority, peer, directory)
}
