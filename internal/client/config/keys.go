package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// RecoveryIdentityFile is the file in which CreateKeys stores the recovery identity. No configuration
// refers to it, and it belongs offline.
const RecoveryIdentityFile = "recovery-identity.txt"

// Keys names the client's identity and the keys that it trusts.
type Keys struct {
	Identity          string `toml:"identity" comment:"An age identity file with one post-quantum key. It may be encrypted to a passphrase."`
	RootKey           string `toml:"root_key" comment:"The organization's key, from which all authority over volumes descends."`
	RecoveryRecipient string `toml:"recovery_recipient,omitempty" comment:"An age recipients file. New volumes are also encrypted to it."`
	CreatorApproval   string `toml:"creator_approval,omitempty" comment:"The root key's approval of this identity, which allows it to create volumes."`
	HeadDirectory     string `toml:"head_directory,omitempty" comment:"Stores the newest keyring hash of each volume, to detect rollback."`
}

// CreateKeys generates the keys of a new organization and stores them in directory. It never
// overwrites a file.
func CreateKeys(directory string) (Keys, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return Keys{}, err
	}
	administrator, recovery, trust, err := keyring.NewOrganization()
	if err != nil {
		return Keys{}, err
	}
	keys := Keys{
		Identity:          filepath.Join(directory, "identity.txt"),
		RootKey:           trust.Root.String(),
		CreatorApproval:   base64.StdEncoding.EncodeToString(trust.CreatorApproval),
		RecoveryRecipient: filepath.Join(directory, "recovery-recipient.txt"),
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Keys{}, err
	}
	if err := createFile(keys.Identity, administrator.Marshal()); err != nil {
		return Keys{}, err
	}
	if err := createFile(filepath.Join(directory, RecoveryIdentityFile), recovery.Marshal()); err != nil {
		return Keys{}, err
	}
	return keys, createFile(keys.RecoveryRecipient, fmt.Appendln(nil, trust.Recovery))
}

func createFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// isAbsent reports whether k belongs to an operator, who has no identity.
func (k Keys) isAbsent() bool { return k.Identity == "" && k.RootKey == "" }

// Load reads the files that k names. An operator's identity is nil.
func (k Keys) Load() (*keyring.Identity, keyring.Trust, error) {
	if k.isAbsent() {
		return nil, keyring.Trust{}, nil
	}
	identity, err := LoadIdentity(k.Identity)
	if err != nil {
		return nil, keyring.Trust{}, fmt.Errorf("keys.identity: %w", err)
	}
	trust, err := k.loadTrust()
	return identity, trust, err
}

func (k Keys) loadTrust() (trust keyring.Trust, err error) {
	trust.HeadDirectory = k.HeadDirectory
	if trust.Root, err = keyring.ParseVerifyingKey(k.RootKey); err != nil {
		return keyring.Trust{}, fmt.Errorf("keys.root_key: %w", err)
	}
	if trust.CreatorApproval, err = base64.StdEncoding.DecodeString(k.CreatorApproval); err != nil {
		return keyring.Trust{}, errcode.New(errcode.InvalidArgument, "keys.creator_approval: %v", err)
	}
	if k.RecoveryRecipient != "" {
		if trust.Recovery, err = parseFile("keys.recovery_recipient", k.RecoveryRecipient, keyring.ParseRecipient); err != nil {
			return keyring.Trust{}, err
		}
	}
	return trust, nil
}

// parseFile parses the text file at path, which is the value of key.
func parseFile[T any](key, path string, parseText func([]byte) (*T, error)) (*T, error) {
	text, err := configfile.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	value, err := parseText(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w", key, path, err)
	}
	return value, nil
}
