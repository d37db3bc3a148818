package winfs

import (
	"cmp"
	"context"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// maxPatternLength is in bytes, and holds the longest name.
const maxPatternLength = 1024

// Entry is a directory entry.
type Entry struct {
	Name string
	Info
}

// listing is the position of a handle in its directory.
type listing struct {
	// turn guards the fields.
	turn    *semaphore.Weighted
	pattern string
	// isStarted is set once the pattern is fixed and pending has the entries that precede the first page.
	isStarted bool
	pending   []Entry
	cursor    []byte
	isAtEnd   bool
	// isLookup is set if the pattern is a name, and pending has only its entry.
	isLookup bool
}

func newListing() *listing { return &listing{turn: semaphore.NewWeighted(1), pattern: "*"} }

// List passes the next entries that match the pattern to accept, until that returns false. The refused entry comes
// first in the next call. The first call, and one with isRestart, sets the pattern and starts at the beginning.
func (h *Handle) List(ctx context.Context, pattern string, isRestart bool, accept func(Entry) bool) error {
	if !h.isDirectory {
		return ntstatus.InvalidParameter
	}
	l := h.listing
	if err := l.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.turn.Release(1)
	return h.use(ctx, sharedGate, ReadData, func(n *node) error {
		var emptyStatus error = ntstatus.NoMoreFiles
		if !l.isStarted {
			emptyStatus = ntstatus.NoSuchFile
		}
		if !l.isStarted || isRestart {
			if err := h.startListing(ctx, l, cmp.Or(pattern, l.pattern)); err != nil {
				return err
			}
		}
		for foldedPattern := foldText(l.pattern); len(l.pending) > 0 || !l.isAtEnd; {
			if len(l.pending) == 0 {
				if err := l.fetchPage(ctx, n); err != nil && emptyStatus != nil {
					return err
				} else if err != nil {
					break // The next call repeats the request.
				}
				continue
			}
			if entry := l.pending[0]; l.isLookup || matchPattern(foldedPattern, foldText(entry.Name)) {
				if emptyStatus = nil; !accept(entry) {
					break
				}
			}
			l.pending = l.pending[1:]
		}
		return emptyStatus
	})
}

func (h *Handle) startListing(ctx context.Context, l *listing, pattern string) (err error) {
	if len(pattern) > maxPatternLength || strings.ContainsAny(pattern, "\\/\x00") {
		return ntstatus.ObjectNameInvalid
	}
	var entries []Entry
	isComplete, isLookup := true, false
	switch {
	case h.isVolumeList():
		entries, err = h.share.listVolumeEntries(ctx)
	case !strings.ContainsAny(pattern, wildcards) && pattern != "." && pattern != "..":
		isLookup = true
		entries, err = h.node.findEntry(ctx, pattern)
	default:
		isComplete = false
		entries, err = h.node.listDotEntries(ctx)
	}
	if err == nil {
		l.pattern, l.isStarted, l.pending, l.cursor, l.isAtEnd, l.isLookup = pattern, true, entries, nil, isComplete, isLookup
	}
	return err
}

// findEntry returns the one entry that an open of name finds, if any.
func (n *node) findEntry(ctx context.Context, name string) ([]Entry, error) {
	if name = unescapeName(name); isReservedName(name) {
		return nil, nil
	}
	target, err := n.volume.resolveFrom(ctx, n.id, []string{name})
	if !target.exists {
		return nil, err
	}
	name, err = n.volume.getListedName(ctx, n.id, target.getName())
	return []Entry{{name, n.volume.newInfo(target.info)}}, err
}

func (n *node) listDotEntries(ctx context.Context) ([]Entry, error) {
	directory, err := n.inodes.Stat(ctx, n.id)
	parent := directory
	if err == nil && directory.Parent != n.id {
		parent, err = n.inodes.Stat(ctx, directory.Parent)
	}
	return []Entry{{".", n.volume.newInfo(directory)}, {"..", n.volume.newInfo(parent)}}, err
}

func (l *listing) fetchPage(ctx context.Context, n *node) error {
	entries, next, err := n.inodes.ReadDirectory(ctx, n.id, l.cursor)
	if err != nil {
		return err
	}
	page := make([]Entry, len(entries))
	for index, entry := range entries {
		name, err := n.volume.getListedName(ctx, n.id, entry.Name)
		if err != nil {
			return err
		}
		page[index] = Entry{name, n.volume.newInfo(entry.Info)}
	}
	l.pending, l.cursor, l.isAtEnd = page, next, next == nil
	return nil
}
