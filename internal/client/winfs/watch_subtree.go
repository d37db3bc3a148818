package winfs

// A directory's generation does not cover its descendants, so a recursive watch scans its subdirectories. It scans at the
// rate of a directory's listing, and fails for a tree in which a change would go unreported for many minutes.

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// The cost of a scan is 1 per entry, and directoryScanCost per listed subdirectory.
	directoryScanCost = 20
	// maxSubtreeScanCost excludes the entries of the watched directory itself.
	maxSubtreeScanCost = 10_000
	scanConcurrency    = 8
	// maxClockSkew is how far the servers' clocks may lag for a change during the first scan to be reported.
	maxClockSkew = 5 * time.Second
)

// subtreeScan summarizes the inodes below a directory, except its own files.
type subtreeScan struct {
	// digest is the sum of the hashes of their versions, so it does not depend on their order.
	digest         uint64
	lastChangeTime time.Time
	// ownEntryCount is the number of the directory's own entries, and cost that of the rest.
	ownEntryCount, cost int
}

// pollSubtree reports changes within the subdirectories of the directory of w, from startTime on.
func (v *volume) pollSubtree(ctx context.Context, w *watch, startTime time.Time) {
	var previous *subtreeScan
	for pollCount := 0; periodic.Sleep(ctx, pollInterval*time.Duration(pollCount)) == nil; {
		current, err := v.scanSubtree(ctx, w.directory, w.filter.includesContents())
		pollCount = minPollsPerListing + (current.ownEntryCount+current.cost)/entriesPerPoll
		switch {
		case errors.Is(err, ntstatus.NotSupported), errcode.IsDamage(err):
			v.failWatch(w, err)
			return
		case err != nil:
			continue
		case previous == nil && current.lastChangeTime.After(startTime.Add(-maxClockSkew)):
			current.digest++ // The scan may include a change that followed startTime, so the next one must differ.
		case previous != nil && current.digest != previous.digest:
			v.setWatchStatus(w, ntstatus.NotifyEnumDir)
		}
		previous = &current
	}
}

// scanSubtree fails with NotSupported once the cost exceeds maxSubtreeScanCost.
func (v *volume) scanSubtree(ctx context.Context, root format.FileID, includesContents bool) (scan subtreeScan, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	for next := []format.FileID{root}; len(next) > 0 && err == nil; {
		level := next
		next = nil
		err = session.RunWithConcurrency(ctx, scanConcurrency, level, func(ctx context.Context, directory format.FileID) error {
			err := v.visitEntries(ctx, directory, func(entry namespace.Entry) {
				mutex.Lock()
				defer mutex.Unlock()
				if scan.addEntry(entry.Info, directory == root, includesContents) {
					next = append(next, entry.Info.ID)
				}
				if scan.cost > maxSubtreeScanCost {
					cancel()
				}
			})
			if isMissing(err) {
				return nil // The removal has changed the generation of the parent.
			}
			return err
		})
	}
	if scan.cost > maxSubtreeScanCost {
		err = ntstatus.NotSupported
	}
	return scan, err
}

// addEntry reports whether info is a directory that the scan must list. isOwnEntry is set for an entry of the watched directory.
func (s *subtreeScan) addEntry(info namespace.Info, isOwnEntry, includesContents bool) (needsListing bool) {
	if isOwnEntry {
		s.ownEntryCount++
	} else {
		s.cost++
	}
	if info.Mode.IsDir() || includesContents && !isOwnEntry {
		version := binary.BigEndian.AppendUint64(info.ID[:], info.PlaintextGeneration)
		if includesContents {
			version = binary.BigEndian.AppendUint64(version, info.ChangeIndex)
		}
		if s.digest += xxhash.Sum64(version); info.ChangeTime.After(s.lastChangeTime) {
			s.lastChangeTime = info.ChangeTime
		}
	}
	// The generation of a directory without subdirectories covers all names below it.
	if needsListing = info.Mode.IsDir() && (includesContents || info.LinkCount > 2); needsListing {
		s.cost += directoryScanCost
	}
	return needsListing
}
