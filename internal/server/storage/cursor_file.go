package storage

// The saved feed cursors let a restarted server replay what it has missed instead of listing its groups.
// They are only a hint: the digests decide whether the replay was enough, so the file may be absent,
// damaged, or of another age than the rest of the disk.

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"time"

	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	cursorFileName    = "cursors.json"
	maxCursorFileSize = 1 << 20
	// cursorSaveInterval is also the least age of the saved cursors. It exceeds the time for which the effect
	// of a change is normally only in memory: the default DeletionDelay and the store's checkpoint interval.
	cursorSaveInterval = 30 * time.Second
)

// feedCursors maps shards to positions in their feeds.
type feedCursors map[uint32]uint64

// loadCursors returns nil if the file cannot be read.
func (s *Server) loadCursors() (cursors feedCursors) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.store.ListDirectories()[0], cursorFileName))
	if err != nil {
		return nil
	}
	defer file.Close()
	if json.NewDecoder(io.LimitReader(file, maxCursorFileSize)).Decode(&cursors) != nil {
		return nil
	}
	return cursors
}

// newCursorSaver returns a periodic task that saves the cursors of its previous run.
func (s *Server) newCursorSaver() func(context.Context) error {
	var saved, sampled feedCursors
	return func(ctx context.Context) (err error) {
		if !maps.Equal(saved, sampled) {
			content, err := json.Marshal(sampled)
			if err == nil {
				err = disk.WriteFile(s.config.FS, s.store.ListDirectories()[0], cursorFileName, content)
			}
			if err != nil {
				return err
			}
			saved = sampled
		}
		if err := s.waitForFeeds(ctx); err != nil {
			return err
		}
		sampled, err = s.pauseFeeds(ctx, func() error { return nil })
		return err
	}
}
