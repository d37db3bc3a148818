package fragment

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// minScrubRate, in bytes per second, makes a small store verify its blocks far more often than
	// ScrubInterval requires.
	minScrubRate = 4 << 20
	// maxScrubDelay is the longest time before and between passes.
	maxScrubDelay = 10 * time.Minute
	// scrubStepBytes is the amount of data that is verified between two delays.
	scrubStepBytes = 4 << 20
	// scrubCursorKey is the index key that holds the last verified key, so that a restart continues a pass.
	scrubCursorKey = string(stateTable) + "fragment/scrub-cursor"
)

// Scrub verifies every live block now, at full speed. ListDamaged returns those that fail.
func (s *Store) Scrub(ctx context.Context) error {
	return s.scrubFragments(nil, func(Key, int64) error { return ctx.Err() })
}

func (s *Store) runScrubber(ctx context.Context) error {
	for {
		if err := periodic.Sleep(ctx, min(s.options.ScrubInterval/4, maxScrubDelay)); err != nil {
			return err
		}
		if err := s.runScrubPass(ctx); err != nil {
			return err
		}
	}
}

// runScrubPass continues the current pass, at a rate that completes one in half of ScrubInterval.
func (s *Store) runScrubPass(ctx context.Context) error {
	cursor, err := s.loadScrubCursor()
	if err != nil {
		return err
	}
	var after *Key
	if len(cursor) == keySize {
		after = new(decodeKey(cursor))
	}
	var stepBytes int64
	stepStart := time.Now()
	err = s.scrubFragments(after, func(key Key, verifiedBytes int64) error {
		if stepBytes += verifiedBytes; stepBytes < scrubStepBytes {
			return ctx.Err()
		}
		rate := max(minScrubRate, 2*float64(s.GetStats().LiveBytes)/s.options.ScrubInterval.Seconds())
		if err := periodic.Sleep(ctx, time.Duration(float64(stepBytes)/rate*float64(time.Second))-time.Since(stepStart)); err != nil {
			return err
		}
		stepBytes, stepStart = 0, time.Now()
		return s.saveScrubCursor(appendKey(nil, key))
	})
	if err != nil {
		return err
	}
	return s.saveScrubCursor([]byte{})
}

func (s *Store) loadScrubCursor() (cursor []byte, err error) {
	if err := s.publishChanges(func(c *changes) bool { return c.values[scrubCursorKey] != nil }); err != nil {
		return nil, err
	}
	err = s.readIndex([]byte(scrubCursorKey), func(stored []byte) error {
		cursor = slices.Clone(stored)
		return nil
	})
	return cursor, err
}

// saveScrubCursor does not call waitForCache, which can wait for a checkpointer that Close has stopped.
func (s *Store) saveScrubCursor(cursor []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.setValue([]byte(scrubCursorKey), cursor)
	return s.err
}

// scrubFragments verifies the fragments after a key, and calls onVerified after each.
func (s *Store) scrubFragments(after *Key, onVerified func(key Key, verifiedBytes int64) error) error {
	if err := s.publishChanges(isAlwaysNeeded); err != nil {
		return err
	}
	buffer := make([]byte, windowBytes)
	return s.visitEntries(after, func(key Key, e *entry) error {
		for _, l := range e.locations {
			if _, err := s.readLocation(key, l, buffer, 0); err != nil {
				return err
			}
		}
		return onVerified(key, int64(e.getLive().Count())*format.SealedBlockSize)
	})
}
