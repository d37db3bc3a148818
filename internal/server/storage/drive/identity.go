package drive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// The entries of a storage directory.
const (
	identityFileName      = "identity.json"
	fragmentDirectoryName = "fragments"
)

const maxIdentitySize = 4096

// identity ties a directory to one server of one cluster. Any other cluster would call all of its
// fragments unreferenced. It is written before the first put is accepted.
type identity struct {
	Version   int    `json:"version"`
	Name      string `json:"name"`
	ClusterID uint64 `json:"cluster_id,string"`
	// DriveID is random. It tells the drives of one server apart.
	DriveID uint64 `json:"drive_id,string"`
}

// openDirectory opens the fragment store. owner is zero for a new directory.
func (o *Options) openDirectory(directory string) (store *fragment.Store, owner identity, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open storage directory %s: %w", directory, err)
		}
	}()
	owner, err = o.readIdentity(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case isNew:
	case err != nil:
		return nil, identity{}, err
	case owner.Version != format.Version:
		return nil, identity{}, errcode.New(errcode.UnsupportedVersion, "%s has version %d, expected %d", identityFileName, owner.Version, format.Version)
	case owner.Name != o.ServerName:
		return nil, identity{}, errcode.New(errcode.InvalidArgument, "the directory belongs to server %q, not to %q", owner.Name, o.ServerName)
	}
	options := o.Store
	options.Directory = options.FS.PathJoin(directory, fragmentDirectoryName)
	if len(o.Executors) > 0 {
		options.Executor = o.Executors[slices.Index(o.Directories, directory)%len(o.Executors)]
	}
	store, err = fragment.Open(options)
	if err != nil {
		return nil, identity{}, err
	}
	if fragmentCount := store.GetStats().FragmentCount; owner.ClusterID == 0 && fragmentCount > 0 {
		err := errcode.New(errcode.Corrupt, "the directory has %d fragments but no cluster ID in %s", fragmentCount, identityFileName)
		return nil, identity{}, errors.Join(err, store.Close())
	}
	if owner.ClusterID != 0 && owner.DriveID == 0 { // An older release wrote it. A full drive still opens.
		if upgraded, err := o.writeIdentity(directory, owner.ClusterID); err == nil {
			owner = upgraded
		}
	}
	return store, owner, nil
}

func (o *Options) readIdentity(directory string) (owner identity, err error) {
	file, err := o.Store.FS.Open(o.Store.FS.PathJoin(directory, identityFileName))
	if err != nil {
		return owner, err
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxIdentitySize)).Decode(&owner); errors.Is(err, disk.ErrAbandoned) {
		return owner, err
	} else if err != nil {
		return owner, errcode.New(errcode.Corrupt, "decode %s: %v", identityFileName, err)
	}
	return owner, nil
}

func (o *Options) writeIdentity(directory string, clusterID uint64) (identity, error) {
	owner := identity{Version: format.Version, Name: o.ServerName, ClusterID: clusterID, DriveID: max(rand.Uint64(), 1)}
	content, err := json.Marshal(owner)
	if err != nil {
		return owner, err
	}
	return owner, disk.WriteFile(o.Store.FS, directory, identityFileName, append(content, '\n'))
}
