package keyring

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// bindingFormat is the content of a binding file: format version, volume ID and creation time.
const bindingFormat = "%d %016x %d\n"

// binding is the latest volume that a client has seen under a name. The keyring of a deleted volume
// stays validly signed and matches its own head, so only the binding keeps a server from presenting
// it, and with it its former members, once the name is reused. The zero value means that none is stored.
type binding struct {
	volume uint64
	// creationTime is in Unix nanoseconds. It is 0 for a volume of the first release.
	creationTime int64
}

// getBindingPath includes the root key, because configurations of several organizations may share the directory.
func (t Trust) getBindingPath(name string) string {
	return filepath.Join(t.HeadDirectory, fmt.Sprintf("%x.name", chain.Hash(append(t.Root[:], name...))))
}

func (t Trust) loadBinding(name string) (stored binding, err error) {
	if t.HeadDirectory == "" {
		return binding{}, nil
	}
	path := t.getBindingPath(name)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return binding{}, nil
	}
	if err != nil {
		return binding{}, fmt.Errorf("read name binding: %w", err)
	}
	var version int
	switch _, err := fmt.Sscanf(string(text), bindingFormat, &version, &stored.volume, &stored.creationTime); {
	case version > format.Version:
		return binding{}, errcode.New(errcode.UnsupportedVersion, "name binding %s has version %d, expected %d", path, version, format.Version)
	case err != nil || version != format.Version || stored.volume == 0:
		return binding{}, errcode.New(errcode.Corrupt, "name binding %s is malformed, expected version %d, a volume ID and a time", path, format.Version)
	}
	return stored, nil
}

// HasBinding reports whether this client may have seen a volume called name.
func (t Trust) HasBinding(name string) bool {
	stored, err := t.loadBinding(name)
	return stored.volume != 0 || err != nil
}

// bindName stores an authenticated binding. It fails if name is bound to another volume that is not earlier.
func (t Trust) bindName(name string, next binding) error {
	if t.HeadDirectory == "" {
		return nil
	}
	path := t.getBindingPath(name)
	return advanceFile(path, fmt.Appendf(nil, bindingFormat, format.Version, next.volume, next.creationTime), func() (bool, error) {
		stored, err := t.loadBinding(name)
		switch {
		case stored.volume == 0 || stored.creationTime < next.creationTime:
			return false, err
		case stored.volume == next.volume:
			return true, nil
		}
		return false, errcode.New(errcode.Corrupt, "the name was rolled back: volume %016x was not created after volume %016x in %s; delete that file only if an administrator confirms the change",
			next.volume, stored.volume, path)
	})
}
