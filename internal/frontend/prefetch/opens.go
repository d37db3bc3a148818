package prefetch

import (
	"slices"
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
)

// unopenedFiles has the regular files of a listed page that have not been opened, in the order of the listing.
type unopenedFiles struct{ ids []format.FileID }

// openHistory detects that a program opens the files that it has listed.
type openHistory struct {
	// pages has the page of each file that was listed and not opened since.
	pages *simplelru.LRU[format.FileID, *unopenedFiles]
	// openTimes are those of the last opens of such files, in ascending order.
	openTimes []time.Time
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

// RecordOpen takes an open of a file. For a listed one it returns the predictor of the next opens, and otherwise nil.
func (p *Prefetcher) RecordOpen(id format.FileID) namespace.OpenPredictor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page, isListed := p.opens.pages.Peek(id)
	if !isListed {
		return nil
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
