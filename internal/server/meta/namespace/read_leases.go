package namespace

import (
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
)

// executeUnlessLeased is executeChange, but writes nothing and returns a *readlease.ConflictError if the change
// affects a leased inode. It finds those inodes in the staged writes, so a new kind of change needs no rule of its
// own: whatever changes an entry or an extended attribute also writes its inode.
func executeUnlessLeased(tx kv.Writer, entry consensus.Entry, command *wire.NamespaceCommand) (view *wire.InodeView, changed []*wire.ChangedInode, err error) {
	request := command.GetChange()
	volume := format.VolumeID(request.Volume)
	if readlease.CountLeases(tx, volume) == 0 {
		view, err = newTreeWriter(tx, volume, entry).withCommand(command).executeChange(request)
		return view, nil, err
	}
	staged := stagingWriter{tx, map[string][]byte{}}
	view, err = newTreeWriter(staged, volume, entry).withCommand(command).executeChange(request)
	keys := slices.Sorted(maps.Keys(staged.values))
	var objects []readlease.Object
	for _, key := range keys {
		if key[0] == prefixInode {
			objects = append(objects, readlease.Object{File: decodeAddress([]byte(key[1:])).file})
		}
	}
	if conflict := readlease.Check(tx, volume, request.OwnLeases, objects...); conflict != nil {
		return nil, nil, conflict
	}
	for _, key := range keys {
		if value := staged.values[key]; value != nil {
			tx.Set([]byte(key), value)
		} else {
			tx.Delete([]byte(key))
		}
	}
	if request.OwnLeases != nil {
		for _, object := range objects {
			if inode := FindInode(tx, volume, object.File); inode.GetLinkCount() > 0 {
				result := &wire.ChangedInode{File: object.File[:], Inode: inode}
				if err == nil && slices.Equal(result.File, request.GetCreate().GetFile()) {
					result.LeaseIncarnation = readlease.GrantToCreator(tx, entry, volume, request.OwnLeases, object.File)
				}
				changed = append(changed, result)
			}
		}
	}
	return view, changed, err
}

// stagingWriter collects writes instead of applying them.
type stagingWriter struct {
	base kv.Reader
	// values has nil for a deleted key.
	values map[string][]byte
}

// Get implements kv.Reader.
func (w stagingWriter) Get(key []byte) []byte {
	if value, isStaged := w.values[string(key)]; isStaged {
		return value
	}
	return w.base.Get(key)
}

// Scan implements kv.Reader for a change that has not written yet, as is the case while it checks its preconditions.
func (w stagingWriter) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	if len(w.values) > 0 {
		panic("a namespace change scans after its first write")
	}
	w.base.Scan(lower, upper, visit)
}

// Set implements kv.Writer.
func (w stagingWriter) Set(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	w.values[string(key)] = value
}

// Delete implements kv.Writer.
func (w stagingWriter) Delete(key []byte) { w.values[string(key)] = nil }
