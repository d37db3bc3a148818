package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The key prefixes of an index. Integers are big-endian.
const (
	prefixInode  = 'i' // file -> wire.InodeView
	prefixEntry  = 'e' // parent, name hash -> wire.EntryValue
	prefixChange = 'c' // offset in the increment -> wire.BackupRecord
	prefixState  = 's' // file -> wire.FileState
	prefixExtent = 'x' // file, last block, offset of the sealed blocks in the backup -> wire.Extent
)

// A page of a directory ends at pageSize entries or after pageBytes.
const (
	pageSize  = 256
	pageBytes = 1 << 20
)

const (
	indexFlushBytes = 8 << 20
	// indexRecordOverhead approximates the memory of a record beyond its key and value.
	indexRecordOverhead = 64
)

// index gives random access to the metadata of a backup in bounded memory. It is a database in a temporary
// directory, and holds only what the backup does.
type index struct {
	directory string
	database  *pebble.DB
	// failure ends with the first background error, which Pebble would repeat for ever.
	failure        context.Context
	unflushedBytes int
}

// quietLogger discards Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newIndex() (*index, error) {
	directory, err := os.MkdirTemp("", "blindfs-backup-index-")
	if err != nil {
		return nil, err
	}
	failure, fail := context.WithCancelCause(context.Background())
	database, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: 2 * indexFlushBytes, Logger: quietLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{BackgroundError: fail},
		// No error ends a write stall, so limitMemory waits instead.
		MemTableStopWritesThreshold: math.MaxInt32, L0StopWritesThreshold: math.MaxInt32,
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &index{directory: directory, database: database, failure: failure}, nil
}

// Close deletes the index.
func (x *index) Close() error { return errors.Join(x.database.Close(), os.RemoveAll(x.directory)) }

func makeKey(prefix byte, parts ...[]byte) []byte {
	return append([]byte{prefix}, slices.Concat(parts...)...)
}

func (x *index) storeMessage(key []byte, message interface{ MarshalVT() ([]byte, error) }) error {
	value := wire.MustMarshal(message)
	return cmp.Or(x.database.Set(key, value, pebble.NoSync), x.limitMemory(len(key)+len(value)))
}

// limitMemory follows a write of byteCount bytes. It waits for a flush after every indexFlushBytes.
func (x *index) limitMemory(byteCount int) error {
	if x.unflushedBytes += byteCount + indexRecordOverhead; x.unflushedBytes < indexFlushBytes {
		return nil
	}
	x.unflushedBytes = 0
	flushed, err := x.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-x.failure.Done():
	}
	if err := context.Cause(x.failure); err != nil {
		return fmt.Errorf("write the backup's index in %s; set TMPDIR to use another directory: %w", x.directory, err)
	}
	return nil
}

// loadMessage leaves message alone if key is absent.
func (x *index) loadMessage(key []byte, message rpc.Message) error {
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(message.UnmarshalVTUnsafe(bytes.Clone(value)), closer.Close())
}

// scanPrefix visits the keys with prefix whose suffixes are not below start, until visit returns false or fails.
func (x *index) scanPrefix(prefix, start []byte, visit func(suffix, value []byte) (bool, error)) error {
	iterator, err := x.database.NewIter(nil)
	if err != nil {
		return err
	}
	for more := iterator.SeekGE(slices.Concat(prefix, start)); more && bytes.HasPrefix(iterator.Key(), prefix); more = more && err == nil && iterator.Next() {
		more, err = visit(bytes.Clone(iterator.Key()[len(prefix):]), bytes.Clone(iterator.Value()))
	}
	return cmp.Or(err, iterator.Close())
}

// applyRecord ignores a record that is not about the tree.
func (x *index) applyRecord(record *wire.BackupRecord) (err error) {
	if view := record.GetChangedInode(); view != nil {
		return x.storeMessage(makeKey(prefixInode, view.File), view)
	}
	if change := record.GetChangedEntry(); change.GetEntry() != nil {
		return x.storeMessage(makeKey(prefixEntry, change.Encode()), change.Entry)
	} else if change != nil {
		key := makeKey(prefixEntry, change.Encode())
		return cmp.Or(x.database.Delete(key, pebble.NoSync), x.limitMemory(len(key)))
	}
	for _, entry := range record.GetEntries().GetEntries() {
		view := entry.View
		if err = cmp.Or(err, x.storeMessage(makeKey(prefixInode, view.File), view)); err == nil && entry.Key != nil {
			err = x.storeMessage(makeKey(prefixEntry, entry.Key.Parent, entry.Key.NameHash), &wire.EntryValue{Child: view.File, SealedName: view.SealedName})
		}
	}
	return err
}

func (x *index) loadInode(file []byte) (*wire.InodeView, error) {
	view := &wire.InodeView{}
	err := x.loadMessage(makeKey(prefixInode, file), view)
	if err == nil && view.Inode == nil {
		err = errcode.New(errcode.Corrupt, "the backup lacks inode %x", file)
	}
	return view, err
}

// readPage is a pageReader. A directory is listed only in its one parent, so a walk from the root meets no cycle.
func (x *index) readPage(directory, token []byte) (page *wire.ExportDirectoryResponse, err error) {
	page = &wire.ExportDirectoryResponse{}
	if page.Directory, err = x.loadInode(directory); err != nil {
		return nil, err
	}
	size := 0
	return page, x.scanPrefix(makeKey(prefixEntry, directory), token, func(nameHash, value []byte) (bool, error) {
		if len(page.Entries) == pageSize || size >= pageBytes {
			page.NextPageToken = nameHash
			return false, nil
		}
		entry := wire.DecodeStored[wire.EntryValue](value)
		view, err := x.loadInode(entry.GetChild())
		if err != nil {
			return false, err
		}
		if format.FileID(view.File) == format.RootID || view.Inode.Type == wire.Inode_DIRECTORY && !bytes.Equal(view.Inode.Parent, directory) {
			return false, errcode.New(errcode.Corrupt, "directory %x of the backup is not the parent of its subdirectory %x", directory, view.File)
		}
		view.SealedName = entry.SealedName
		size += view.SizeVT() + len(nameHash)
		page.Entries = append(page.Entries, &wire.ExportedEntry{Key: &wire.EntryKey{Parent: directory, NameHash: nameHash}, View: view})
		return true, nil
	})
}
