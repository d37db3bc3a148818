package replica

import (
	"math"
	"os"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var (
	xPut     = os.Getenv("BLINDFS_X_PUT")
	xConnect = os.Getenv("BLINDFS_X_CONNECT")
	xRank    = os.Getenv("BLINDFS_X_RANK") != ""
	_        = receipt.CopyPut
)

type excessDelay struct {
	mutex sync.Mutex
	value time.Duration
	time  time.Time
}

func (e *excessDelay) getLocked(now time.Time) time.Duration {
	return time.Duration(float64(e.value) * math.Exp2(-max(now.Sub(e.time), 0).Seconds()/20))
}

func (e *excessDelay) get(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getLocked(now)
}

func (e *excessDelay) record(now time.Time, sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	value := e.getLocked(now)
	e.value, e.time = value+(min(max(sample, 0), 100*time.Millisecond)-value)/4, now
}

func (c *Client) openServer(s *server) {
	c.mutex.Lock()
	isInFlight := s.key.fetch != nil
	if !isInFlight {
		s.key.fetch = new(keyFetch)
	}
	c.mutex.Unlock()
	if !isInFlight {
		wire.GetReceiptKey.Start(c.pool, s.Address, &wire.ReceiptKeyRequest{}, keyRequestTimeout, func(key *wire.ReceiptKey, _ error) {
			for _, waiter := range c.endKeyFetch(s, key) {
				waiter.Wake()
			}
		})
	}
}

func (c *Client) connectAhead(l location) {
	if xConnect == "" {
		return
	}
	for _, s := range l.current {
		if !s.Down && s.endpoint.GetHealth().DialTime.IsZero() {
			c.openServer(s)
		}
	}
	if count := c.callCount.Add(1); xConnect == "all" && count > 16 && count%4 == 0 {
		servers := c.placement.Load().servers
		for range 8 {
			if s := &servers[c.openIndex.Add(1)%uint32(len(servers))]; !s.Down && s.endpoint.GetHealth().DialTime.IsZero() {
				c.openServer(s)
				return
			}
		}
	}
}
