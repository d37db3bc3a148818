package kv

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Snapshot is an immutable state of a Store. It does not delay Updates, and it outlives a restore.
// It is not safe for concurrent use.
type Snapshot struct {
	// Index and Term are the applied position of the state.
	Index, Term uint64

	group uint32
	// An excise removes data from a pebble.Snapshot, but not from an open iterator.
	iterator *pebble.Iterator
}

// NewSnapshot returns a state that includes every Update that returned before the call.
func (s *Store) NewSnapshot() (*Snapshot, error) {
	snapshot := &Snapshot{group: s.group}
	err := s.db.runExclusively(func() (err error) {
		if err = s.writeBack(); err == nil {
			snapshot.Index, snapshot.Term = s.written.index, s.written.term
			snapshot.iterator, err = s.db.pebble.NewIter(nil)
		}
		return err
	})
	if err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// EstimateDiskUsage returns about the size of a Snapshot, without the records that are only in memory.
func (s *Store) EstimateDiskUsage() (uint64, error) {
	return s.db.pebble.EstimateDiskUsage(getBounds(s.group, nil, nil))
}

// Scan is like Reader.Scan, but returns an I/O error. visit must not call Scan.
func (s *Snapshot) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	s.iterator.SetBounds(getBounds(s.group, lower, upper))
	return mergeCursors(visit, newPebbleCursor(s.iterator))
}

// ScanBorrowed visits every record without copying it: key and value are valid only until visit returns.
func (s *Snapshot) ScanBorrowed(visit func(key, value []byte) bool) error {
	s.iterator.SetBounds(getBounds(s.group, nil, nil))
	for isValid := s.iterator.First(); isValid; isValid = s.iterator.Next() {
		value, err := s.iterator.ValueAndErr()
		if err != nil || !visit(s.iterator.Key()[prefixSize:], value) {
			return err
		}
	}
	return s.iterator.Error()
}

// Close releases the state. It is idempotent.
func (s *Snapshot) Close() {
	if s.iterator != nil {
		_ = s.iterator.Close() // It only repeats an error that Scan has returned.
		s.iterator = nil
	}
}
