package kv

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func (db *DB) runWriteBacks(interval time.Duration) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-db.writeBackRequested:
			if db.dirtyBytes.Load() <= db.maxDirtyBytes/2 {
				continue
			}
		case <-db.alive.Done():
		}
		if db.runExclusively(db.writeBackStores) != nil {
			return
		}
	}
}

// addDirtyBytes starts a write-back at half of the limit, which leaves the other half for the
// Updates that run beside it.
func (db *DB) addDirtyBytes(byteCount int64) {
	if db.dirtyBytes.Add(byteCount) > db.maxDirtyBytes/2 {
		select {
		case db.writeBackRequested <- struct{}{}:
		default:
		}
	}
}

// waitForBufferSpace is the backpressure on Update.
func (db *DB) waitForBufferSpace() error {
	if db.dirtyBytes.Load() <= db.maxDirtyBytes {
		return nil
	}
	return db.runExclusively(func() error {
		if db.dirtyBytes.Load() <= db.maxDirtyBytes {
			return nil
		}
		return db.writeBackStores()
	})
}

// writeBackStores requires writeLock.
func (db *DB) writeBackStores() error {
	for _, store := range db.listStores() {
		if err := store.writeBack(); err != nil {
			return err
		}
	}
	return nil
}

// writeBack moves the active buffer to Pebble and the cache. It requires DB.writeLock.
func (s *Store) writeBack() error {
	s.mutex.Lock()
	s.layerMutex.Lock()
	s.active, s.frozen = s.frozen, s.active
	s.layerMutex.Unlock()
	applied := s.applied
	s.mutex.Unlock()

	// An Update that failed has left partial writes in the buffer.
	if err := s.db.Err(); err != nil {
		return err
	}
	frozen := s.frozen
	if frozen.size == 0 && applied == s.written {
		return nil
	}

	batch := s.db.pebble.NewBatchWithSize(int(frozen.size))
	key := appendKey(nil, s.group, sectionApplied, nil)
	err := batch.Set(key, applied.encode(), nil)
	key = appendKey(key[:0], s.group, sectionData, nil)
	for _, r := range frozen.listSorted() {
		key = append(key[:prefixSize], r.key...)
		s.db.cache.put(s.cacheOwner, key[prefixSize:], r.value)
		if err == nil && r.value == nil {
			err = batch.Delete(key, nil)
		} else if err == nil {
			err = batch.Set(key, r.value, nil)
		}
	}
	if err == nil {
		err = s.db.callPebble(func() error {
			defer batch.Close()
			return batch.Commit(pebble.NoSync)
		})
	}
	if err != nil {
		return err
	}
	s.written = applied

	// This buffer is the next active one. Sizing it here saves rehashing within Update.
	empty := newBuffer(frozen.recordCount)
	s.mutex.Lock()
	s.layerMutex.Lock()
	s.frozen = empty
	s.writeBackCount++
	s.layerMutex.Unlock()
	s.mutex.Unlock()
	s.db.dirtyBytes.Add(-frozen.size)
	return nil
}
