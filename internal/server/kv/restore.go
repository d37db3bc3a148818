package kv

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Restorer streams a replacement for the state of a Store into sstables. The Store is unaffected
// until Commit. It is not safe for concurrent use.
type Restorer struct {
	store   *Store
	applied position
	table   *sstable.Writer // nil after Commit or Abort
	paths   []string
	key     []byte // the last key added
}

func (db *DB) getRestoreDirectory() string { return db.fs.PathJoin(db.directory, "restore") }

// resetRestoreDirectory removes the sstables of restores that a crash interrupted.
func (db *DB) resetRestoreDirectory() error {
	if err := db.fs.RemoveAll(db.getRestoreDirectory()); err != nil {
		return err
	}
	return db.fs.MkdirAll(db.getRestoreDirectory(), 0o700)
}

// NewRestorer begins a restore to the state at the given applied position.
func (s *Store) NewRestorer(index, term uint64) (*Restorer, error) {
	if err := s.db.Err(); err != nil {
		return nil, err
	}
	r := &Restorer{store: s, applied: position{index, term}, key: appendKey(nil, s.group, sectionApplied, nil)}
	err := r.startTable()
	if err == nil {
		err = r.table.Set(r.key, r.applied.encode())
	}
	if err != nil {
		r.Abort()
		return nil, err
	}
	return r, nil
}

// Clear durably deletes the state of the Store.
func (s *Store) Clear() error {
	r, err := s.NewRestorer(0, 0)
	if err != nil {
		return err
	}
	return r.Commit()
}

// Add copies a record into the new state. Keys must be strictly ascending. An error aborts the
// restore.
func (r *Restorer) Add(key, value []byte) error {
	err := r.addRecord(key, value)
	if err != nil {
		r.Abort()
	}
	return err
}

func (r *Restorer) addRecord(key, value []byte) error {
	if r.table == nil {
		return errcode.New(errcode.Closed, "restore of group %d", r.store.group)
	}
	if previous := r.key[prefixSize:]; r.key[prefixSize-1] == sectionData && string(key) <= string(previous) {
		return errcode.New(errcode.InvalidArgument, "restore of group %d: key %x does not follow key %x", r.store.group, key, previous)
	}
	if r.table.Raw().EstimatedSize() > r.store.db.pebbleOptions.MemTableSize {
		if err := r.finishTable(); err != nil {
			return err
		}
		if err := r.startTable(); err != nil {
			return err
		}
	}
	r.key = appendKey(r.key[:0], r.store.group, sectionData, key)
	return r.table.Set(r.key, value)
}

// Commit atomically and durably replaces the state of the Store.
func (r *Restorer) Commit() error {
	defer r.Abort()
	s := r.store
	if r.table == nil {
		return errcode.New(errcode.Closed, "restore of group %d", s.group)
	}
	if err := r.finishTable(); err != nil {
		return err
	}
	return s.db.runExclusively(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		span := pebble.KeyRange{Start: appendKey(nil, s.group, sectionApplied, nil), End: appendKey(nil, s.group, sectionEnd, nil)}
		paths := r.paths
		err := s.db.callPebble(func() error {
			_, err := s.db.pebble.IngestAndExcise(context.Background(), paths, nil, nil, span)
			return err
		})
		if err != nil {
			s.db.fail(fmt.Errorf("restore group %d: %w", s.group, err)) // before a View can see the Store
			return err
		}
		r.paths = nil // Pebble has moved the files.
		s.db.dirtyBytes.Add(-s.active.size)
		s.layerMutex.Lock()
		s.active, s.cacheOwner = newBuffer(0), s.db.lastID.Add(1)
		s.layerMutex.Unlock()
		s.written = r.applied
		s.setApplied(r.applied)
		return nil
	})
}

// Abort discards the new state. It does nothing after Commit or Abort.
func (r *Restorer) Abort() {
	// Errors are ignored: Open removes whatever remains.
	if r.table != nil {
		_ = r.finishTable()
	}
	for _, path := range r.paths {
		_ = r.store.db.fs.Remove(path)
	}
	r.paths = nil
}

func (r *Restorer) startTable() error {
	db := r.store.db
	path := db.fs.PathJoin(db.getRestoreDirectory(), fmt.Sprintf("%d.sst", db.lastID.Add(1)))
	file, err := db.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	r.paths = append(r.paths, path)
	// The disk writes the table while it is built, so that its final sync is short.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: db.pebbleOptions.BytesPerSync})
	options := db.pebbleOptions.MakeWriterOptions(0, db.pebbleOptions.FormatMajorVersion.MaxTableFormat())
	r.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// finishTable syncs and closes the current sstable.
func (r *Restorer) finishTable() error {
	table := r.table
	r.table = nil
	return table.Close()
}
