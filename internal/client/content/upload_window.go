package content

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// wideUploadConcurrency fills a link of 8 Gbit/s at 30 ms.
	wideUploadConcurrency = 32
	// minWideRoundTrip is the round-trip time from which a link counts as long.
	minWideRoundTrip = 5 * time.Millisecond
	// maxFastPutDelay is the most that the put of a whole fragment takes on a fast link, beyond a round trip.
	maxFastPutDelay = 250 * time.Millisecond
)

// uploadWindow decides how many fragments an upload has in flight. Only a link that is both long and fast
// needs many. On a slow one they would time out while they wait for each other. The zero value is narrow.
type uploadWindow struct{ isWide atomic.Bool }

func (w *uploadWindow) getConcurrency() int {
	if w.isWide.Load() {
		return wideUploadConcurrency
	}
	return session.TransferConcurrency
}

func (w *uploadWindow) recordPut(blocks extent, duration, roundTrip time.Duration) {
	if blocks.end-blocks.first == format.FragmentBlocks {
		w.isWide.Store(roundTrip >= minWideRoundTrip && duration < roundTrip+maxFastPutDelay)
	}
}
