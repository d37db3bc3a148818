package kv

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// ReclaimSpace makes every Update durable, and frees the disk space of deleted keys if that is at least minGarbageBytes.
// Pebble does so by itself only as further writes arrive.
func (db *DB) ReclaimSpace(ctx context.Context, minGarbageBytes uint64) error {
	if err := db.Persist(); err != nil {
		return err
	}
	return db.callPebble(func() error {
		if garbage := db.pebble.Metrics().Table.Garbage; garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate < minGarbageBytes {
			return nil
		}
		levels, err := db.pebble.SSTables()
		if err != nil {
			return err
		}
		// A compaction needs room for all of its output, so each covers one table of the lowest level.
		start := []byte{}
		for _, end := range listTableEnds(levels[len(levels)-1]) {
			if bytes.Compare(start, end) >= 0 {
				continue
			}
			if err := db.pebble.Compact(ctx, start, end, false); err != nil && !errors.Is(err, disk.ErrCompactionLacksSpace) {
				return err
			}
			start = end
		}
		return nil
	})
}

// listTableEnds returns the last key of each table, and then one above every key.
func listTableEnds(tables []pebble.SSTableInfo) (ends [][]byte) {
	for _, table := range tables {
		ends = append(ends, table.Largest.UserKey)
	}
	return append(ends, []byte{0xff})
}
