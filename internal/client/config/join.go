package config

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ReadInvitation reads the invitation in source, which may be UTF-8 or UTF-16 with a byte order mark.
func ReadInvitation(source io.Reader) (*wire.InvitationSecret, error) {
	text, err := configfile.DecodeText("the invitation", source)
	if err != nil {
		return nil, err
	}
	return keyring.ParseInvitation(text)
}

// NewFile returns a configuration whose keys and certificates lie in a directory beside path, which for
// client.toml is client.keys. It has no TLS key.
func NewFile(path string, metaAddresses []string, root keyring.VerifyingKey) (*File, error) {
	directory, err := filepath.Abs(strings.TrimSuffix(path, ".toml") + ".keys")
	if err != nil {
		return nil, err
	}
	return &File{
		MetaAddresses: metaAddresses,
		Keys:          Keys{Identity: filepath.Join(directory, "identity.txt"), RootKey: root.String(), HeadDirectory: filepath.Join(directory, defaultHeadDirectory)},
		TLS:           configfile.TLS{Authority: filepath.Join(directory, "authority.pem"), Certificate: filepath.Join(directory, "certificate.pem")},
	}, nil
}

// CreateIdentity returns the identity at path, which it generates unless the file exists. An empty
// passphrase leaves a new file unprotected.
func CreateIdentity(path, passphrase string) (*keyring.Identity, error) {
	identity, err := LoadIdentity(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return identity, err
	}
	if _, statErr := os.Lstat(path); statErr == nil {
		return nil, err // The missing file is the passphrase's.
	}
	if identity, err = keyring.GenerateIdentity(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return identity, WriteIdentity(path, identity, passphrase)
}

// JoinOptions describes the joining device.
type JoinOptions struct {
	DeviceName string
	// Passphrase, unless it is empty, protects the identity, even one that exists.
	Passphrase string
	Timeout    time.Duration
}

// Join redeems an invitation, and writes the configuration at path. If that exists and belongs to the
// same organization, its identity joins one more volume. The identity is stored first, so an
// interrupted call can be repeated.
func Join(ctx context.Context, path string, invitation *wire.InvitationSecret, options JoinOptions) (*keyring.Identity, error) {
	if expiry := time.Unix(invitation.ExpiryUnixSeconds+1, 0); time.Now().After(expiry) {
		return nil, errcode.New(errcode.PermissionDenied, "the invitation expired at %s", expiry.UTC().Format(time.RFC3339))
	}
	credentials, err := pki.NewMemberCredentials(invitation.Authority, invitation.Certificates, ed25519.NewKeyFromSeed(invitation.Seed))
	if err != nil {
		return nil, fmt.Errorf("certificate of the invitation: %w", err)
	}
	root := keyring.VerifyingKey(invitation.RootKey)
	file, err := Load(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew:
		if file, err = NewFile(path, invitation.MetaAddresses, root); err != nil {
			return nil, err
		}
		file.Volume = invitation.VolumeName
		if err := checkLeftoverCertificates(file, invitation); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, fmt.Errorf("%w; give the path of a new file, or of this device's configuration", err)
	case file.Keys.RootKey != root.String():
		return nil, errcode.New(errcode.Exists, "%s belongs to the organization with root key %s, but the invitation is from %v", path, file.Keys.RootKey, root)
	}
	_, statErr := os.Lstat(file.Keys.Identity)
	identity, err := CreateIdentity(file.Keys.Identity, options.Passphrase)
	if isReused := statErr == nil; err == nil && isReused && options.Passphrase != "" {
		err = WriteIdentity(file.Keys.Identity, identity, options.Passphrase)
	}
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	certificates, err := member.Redeem(ctx, rpc.NewTLSNetwork(credentials.TLSConfig()), invitation, identity, options.DeviceName)
	if err != nil {
		return nil, err
	}
	if err := keyring.StoreInvitedHead(file.Keys.HeadDirectory, invitation); err != nil || !isNew && !needsCertificate(file, identity, invitation) {
		return identity, err
	}
	if credentials, err = pki.NewMemberCredentials(invitation.Authority, certificates, identity.SigningKey()); err != nil {
		return nil, fmt.Errorf("certificate from the server: %w", err)
	}
	if !isNew {
		return identity, credentials.ReplaceCertificate(file.TLS.Certificate)
	}
	// An interrupted call may have left certificates, which nothing refers to.
	for _, name := range []string{file.TLS.Authority, file.TLS.Certificate} {
		if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if err := credentials.SaveCertificates(file.TLS.Authority, file.TLS.Certificate); err != nil {
		return nil, err
	}
	return identity, file.Write(path)
}

// checkLeftoverCertificates fails if the key directory of a new configuration has certificates that Join cannot have
// left for invitation. They belong to a configuration that was renamed.
func checkLeftoverCertificates(file *File, invitation *wire.InvitationSecret) error {
	directory := filepath.Dir(file.TLS.Authority)
	authority, authorityErr := pki.ReadAuthority(file.TLS.Authority)
	holder, holderErr := pki.ReadHolder(file.TLS.Certificate)
	if authorityErr == nil && !bytes.Equal(authority, invitation.Authority) || holderErr == nil && !holder.IsMember {
		return errcode.New(errcode.Exists, "%s has the certificates of another configuration; give another path with --config", directory)
	}
	return nil
}

// needsCertificate reports whether an existing configuration of a member has an invalid certificate for the cluster
// of invitation, as after its expiry.
func needsCertificate(file *File, identity *keyring.Identity, invitation *wire.InvitationSecret) bool {
	if authority, _ := pki.ReadAuthority(file.TLS.Authority); file.TLS.Key != "" || !bytes.Equal(authority, invitation.Authority) {
		return false
	}
	stored, err := pki.LoadMemberCredentials(file.TLS.Authority, file.TLS.Certificate, identity.SigningKey())
	return err != nil || time.Now().After(stored.GetExpiry())
}
