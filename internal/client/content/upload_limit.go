package content

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
)

const (
	// maxUploadConcurrency fills a link of 8 Gbit/s at 30 ms.
	maxUploadConcurrency = 32
	// maxFastPutDelay is the most that the put of a whole fragment takes on a fast link, beyond a round trip.
	maxFastPutDelay = 250 * time.Millisecond
)

// uploadLimit decides how many fragments an upload has in flight. Only a link with both high latency and high
// bandwidth needs many. On a slow link they would share the bandwidth until all of them time out. The zero
// value has the lower limit.
type uploadLimit struct{ isRaised atomic.Bool }

func (l *uploadLimit) getConcurrency() int {
	if l.isRaised.Load() {
		return maxUploadConcurrency
	}
	return session.TransferConcurrency
}

func (l *uploadLimit) recordPut(blocks extent, duration, roundTrip time.Duration) {
	if blocks.end-blocks.first == format.FragmentBlocks {
		l.isRaised.Store(roundTrip >= metaclient.MinWANRoundTrip && duration < roundTrip+maxFastPutDelay)
	}
}
