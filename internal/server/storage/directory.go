package storage

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// The entries of a storage directory.
const (
	identityFileName        = "identity.json"
	fragmentDirectoryName   = "fragments"
	quarantineDirectoryName = "quarantine"
)

const maxIdentitySize = 4096

// identity ties a directory to one server of one cluster. Any other cluster would call all of its
// fragments unreferenced. It is written before the first put is accepted.
type identity struct {
	Version   int    `json:"version"`
	Name      string `json:"name"`
	ClusterID uint64 `json:"cluster_id,string"`
}

// openDirectory opens the fragment store. clusterID is 0 for a new directory.
func openDirectory(config *Config) (store *fragment.Store, clusterID uint64, err error) {
	owner, err := readIdentity(config)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew:
	case err != nil:
		return nil, 0, err
	case owner.Version != format.Version:
		return nil, 0, errcode.New(errcode.UnsupportedVersion, "%s has version %d, expected %d", identityFileName, owner.Version, format.Version)
	case owner.Name != config.Name:
		return nil, 0, errcode.New(errcode.InvalidArgument, "the directory belongs to server %q, not to %q", owner.Name, config.Name)
	}
	if err := disk.CreateDirectory(config.FS, config.FS.PathJoin(config.Directory, quarantineDirectoryName)); err != nil {
		return nil, 0, err
	}
	store, err = fragment.Open(fragment.Options{
		FS:            config.FS,
		Directory:     config.FS.PathJoin(config.Directory, fragmentDirectoryName),
		Logger:        config.Logger,
		CapacityBytes: config.CapacityBytes,
		SegmentSize:   config.SegmentSize,
		WallClock:     config.WallClock,
		CacheBytes:    config.CacheBytes,
		MaxGarbageAge: config.MaxGarbageAge,
		ScrubInterval: config.ScrubInterval,
	})
	if err != nil {
		return nil, 0, err
	}
	if fragmentCount := store.GetStats().FragmentCount; owner.ClusterID == 0 && fragmentCount > 0 {
		err := errcode.New(errcode.Corrupt, "the directory has %d fragments but no cluster ID in %s", fragmentCount, identityFileName)
		return nil, 0, errors.Join(err, store.Close())
	}
	return store, owner.ClusterID, nil
}

func readIdentity(config *Config) (owner identity, err error) {
	file, err := config.FS.Open(config.FS.PathJoin(config.Directory, identityFileName))
	if err != nil {
		return owner, err
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxIdentitySize)).Decode(&owner); err != nil {
		return owner, errcode.New(errcode.Corrupt, "decode %s: %v", identityFileName, err)
	}
	return owner, nil
}

func writeIdentity(config *Config, clusterID uint64) error {
	content, err := json.Marshal(identity{Version: format.Version, Name: config.Name, ClusterID: clusterID})
	if err != nil {
		return err
	}
	return disk.WriteFile(config.FS, config.Directory, identityFileName, append(content, '\n'))
}
