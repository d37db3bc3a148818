package keyed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// DirectoryPage identifies one page of a directory listing.
type DirectoryPage struct {
	Volume    uint64        `json:"volume"`
	Directory format.FileID `json:"directory"`
	Path      string        `json:"path"`
	// RawPath is Path, which JSON changes if it is not valid UTF-8.
	RawPath []byte `json:"path_base64"`
	Cursor  []byte `json:"cursor"`
}

func (p DirectoryPage) getPath() string { return cmp.Or(string(p.RawPath), p.Path) }

// checkDirectoryPages reads the last PendingPages concurrently, which authenticates their names, attributes
// and lengths. A page whose read fails for another reason than damage stays pending.
func (s *State) checkDirectoryPages(ctx context.Context, c *Cluster, volumes checkedVolumes) (lastErr error) {
	remainingCount := max(len(s.PendingPages)-directoryConcurrency, 0)
	pages := slices.Clone(s.PendingPages[remainingCount:])
	s.PendingPages = s.PendingPages[:remainingCount]
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	for _, page := range pages {
		tasks.Go(func() {
			entries, nextCursor, err := page.readEntries(ctx, volumes)
			isSuspect := err != nil || slices.ContainsFunc(entries, func(entry namespace.Entry) bool { return entry.Info.CheckContents() != nil })
			if _, isListed := volumes[page.Volume]; isSuspect && isListed && volumes.checkDeleted(ctx, c, page.Volume) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				s.addEntries(page, entries, nextCursor)
			case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.DataMissing):
				s.addMetadataProblem(fmt.Sprintf("%s: %v", page.Path, err))
			case errors.Is(err, errcode.FileDeleted), errors.Is(err, errcode.NotFound):
				// The directory was removed during the check.
			default:
				s.PendingPages, lastErr = append(s.PendingPages, page), fmt.Errorf("list %s: %w", page.Path, err)
			}
		})
	}
	tasks.Wait()
	return lastErr
}

func (p DirectoryPage) readEntries(ctx context.Context, volumes checkedVolumes) (entries []namespace.Entry, nextCursor []byte, err error) {
	switch volume, isListed := volumes[p.Volume]; {
	case !isListed:
		return nil, nil, errcode.New(errcode.NotFound, "volume %016x was deleted after the checkpoint", p.Volume)
	case volume.opened == nil:
		return nil, nil, errcode.New(errcode.PermissionDenied, "this client lacks the keys of volume %016x, which the checkpoint includes", p.Volume)
	default:
		return volume.opened.ReadDirectory(ctx, p.Directory, p.Cursor)
	}
}

// addEntries counts the entries of page, records the paths of damaged files and queues the pages that follow.
func (s *State) addEntries(page DirectoryPage, entries []namespace.Entry, nextCursor []byte) {
	if page.Cursor = nextCursor; len(nextCursor) > 0 {
		s.PendingPages = append(s.PendingPages, page)
	}
	if s.FoundPaths == nil {
		s.FoundPaths = map[string][][]byte{}
	}
	s.EntryCount += int64(len(entries))
	for _, entry := range entries {
		entryPath, entryID := path.Join(page.getPath(), entry.Name), entry.Info.ID.String()
		if s.Blocks.Report.LostFiles[entryID] != nil {
			s.FoundPaths[entryID] = append(s.FoundPaths[entryID], []byte(entryPath))
		}
		if err := entry.Info.CheckContents(); err != nil {
			s.PathsWithoutContents = append(s.PathsWithoutContents, []byte(entryPath))
			s.addMetadataProblem(fmt.Sprintf("%s: %v", entryPath, err))
		}
		if entry.Info.Mode.IsDir() {
			s.PendingPages = append(s.PendingPages, DirectoryPage{Volume: page.Volume, Directory: entry.Info.ID, Path: entryPath, RawPath: []byte(entryPath)})
		}
	}
}
