package deployment

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/pki"
)

// loadOrganization returns the authority and the administrator's keys of a primary, so that every device is valid in its
// standby too. For an empty primaryDirectory, it returns a new authority and no keys.
func loadOrganization(primaryDirectory string) (*pki.Authority, *config.Keys, error) {
	if primaryDirectory == "" {
		authority, err := pki.NewAuthority()
		return authority, nil, err
	}
	file, err := config.Load(GetClientConfigPath(primaryDirectory))
	if err != nil {
		return nil, nil, fmt.Errorf("the primary's directory: %w", err)
	}
	authority, err := pki.LoadAuthority(getAuthorityPaths(primaryDirectory))
	return authority, &file.Keys, err
}

// createOrCopyKeys stores the files of shared in directory, or new keys if that is nil.
func createOrCopyKeys(directory string, shared *config.Keys) (config.Keys, error) {
	if shared == nil {
		return config.CreateKeys(directory)
	}
	keys := *shared
	for _, path := range []*string{&keys.Identity, &keys.RecoveryRecipient} {
		if *path == "" {
			continue
		}
		content, err := os.ReadFile(*path)
		if err != nil {
			return keys, err
		}
		*path = filepath.Join(directory, filepath.Base(*path))
		if err := atomicfile.Write(*path, content, 0o600); err != nil {
			return keys, err
		}
	}
	return keys, nil
}
