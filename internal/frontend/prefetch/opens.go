package prefetch

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxPredictedOpens bounds the holds that are wasted if a walk ends, and that a crash then retains.
	maxPredictedOpens = 64
	// Each open within predictionWindow allows predictionsPerOpen. An unused hold lasts about as long.
	predictionWindow   = 500 * time.Millisecond
	predictionsPerOpen = 4
	// minSortedOpens in ascending order of their names happen by chance once in 120 times.
	minSortedOpens = 5
)

// unopenedFiles has the regular files of a listed page that have not been opened, in the order of the listing.
type unopenedFiles struct{ ids []format.FileID }

// openHistory detects that a program opens the files that it has listed.
type openHistory struct {
	// pages has the page of each file that was listed and not opened since.
	pages *simplelru.LRU[format.FileID, *unopenedFiles]
	// openTimes are those of the last opens of such files, in ascending order.
	openTimes []time.Time
	sorted    sortedOpens
}

// sortedOpens detects that a program opens files in the order of their names without listing them, as git does by its index.
type sortedOpens struct {
	// These describe the last such open.
	parent format.FileID
	name   string
	time   time.Time
	count  int
}

// addOpen reports whether the order predicts the next opens. It passes to another directory, whose next open must confirm it.
func (s *sortedOpens) addOpen(parent format.FileID, name string) (isSorted bool) {
	count := 1
	switch {
	case time.Since(s.time) > predictionWindow:
	case parent == s.parent && name > s.name:
		count = s.count + 1
		isSorted = count >= minSortedOpens
	case parent != s.parent && s.count >= minSortedOpens:
		count, isSorted = minSortedOpens-1, true
	}
	*s = sortedOpens{parent, name, time.Now(), count}
	return isSorted
}

// listFollowingFiles returns up to maxCount regular files of parent that follow name. A failure predicts nothing.
func (p *Prefetcher) listFollowingFiles(ctx context.Context, parent format.FileID, name string, maxCount int) (ids []format.FileID) {
	entries, next, _ := p.volume.ReadDirectory(ctx, parent, namespace.NewDirectoryCursor(0))
	if next != nil { // The pages are not in the order of the names.
		p.largeDirectories.Add(parent, struct{}{})
		return nil
	}
	slices.SortFunc(entries, func(a, b namespace.Entry) int { return strings.Compare(a.Name, b.Name) })
	for _, entry := range entries {
		if entry.Name > name && entry.Info.Mode.IsRegular() && len(ids) < maxCount {
			ids = append(ids, entry.Info.ID)
		}
	}
	return ids
}

func (h *openHistory) addPage(entries []namespace.PositionedEntry) {
	page := &unopenedFiles{}
	for _, entry := range entries {
		if entry.Info.Mode.IsRegular() {
			page.ids = append(page.ids, entry.Info.ID)
			h.pages.Add(entry.Info.ID, page)
		}
	}
}

// addOpen returns how many opens the earlier ones predict.
func (h *openHistory) addOpen() int {
	for len(h.openTimes) > maxPredictedOpens/predictionsPerOpen || len(h.openTimes) > 0 && time.Since(h.openTimes[0]) > predictionWindow {
		h.openTimes = h.openTimes[1:]
	}
	h.openTimes = append(h.openTimes, time.Now())
	return (len(h.openTimes) - 1) * predictionsPerOpen
}

// RecordOpen takes an open of the file id, which is name in parent. It returns the predictor of the next opens, or nil.
func (p *Prefetcher) RecordOpen(ctx context.Context, id, parent format.FileID, name string) namespace.OpenPredictor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page, isListed := p.opens.pages.Peek(id)
	if !isListed {
		if !p.opens.sorted.addOpen(parent, name) || p.largeDirectories.Contains(parent) {
			return nil
		}
		count := min(p.opens.sorted.count*predictionsPerOpen, maxPredictedOpens)
		return func() []format.FileID { return p.listFollowingFiles(ctx, parent, name, count) }
	}
	p.opens.pages.Remove(id)
	index, count := slices.Index(page.ids, id), p.opens.addOpen()
	page.ids = slices.Delete(page.ids, index, index+1)
	return func() (predicted []format.FileID) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for distance := range min(len(page.ids), count) {
			predicted = append(predicted, page.ids[(index+distance)%len(page.ids)])
		}
		return predicted
	}
}
