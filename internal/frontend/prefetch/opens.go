package prefetch

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxPredictedOpens bounds the holds that are wasted if a walk ends.
const maxPredictedOpens = 64

// unopenedFiles has the regular files of a listed page that have been neither opened nor predicted.
type unopenedFiles struct{ ids []format.FileID }

// openHistory detects that a program opens the files that it has listed.
type openHistory struct {
	// pages has the page of each file that was listed and not opened since.
	pages *simplelru.LRU[format.FileID, *unopenedFiles]
	// lastOpenTime is that of the last open of such a file.
	lastOpenTime time.Time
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

// RecordOpen takes an open of a file. Within a walk it returns the predictor of the next ones, and otherwise nil.
func (p *Prefetcher) RecordOpen(id format.FileID) namespace.OpenPredictor {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page, isListed := p.opens.pages.Peek(id)
	if !isListed {
		return nil
	}
	p.opens.pages.Remove(id)
	if index := slices.Index(page.ids, id); index >= 0 {
		page.ids = slices.Delete(page.ids, index, index+1)
	}
	isInWalk := isRecent(p.opens.lastOpenTime)
	if p.opens.lastOpenTime = time.Now(); !isInWalk {
		return nil
	}
	return func() (predicted []format.FileID) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		count := min(len(page.ids), maxPredictedOpens)
		predicted, page.ids = page.ids[:count:count], page.ids[count:]
		return predicted
	}
}
