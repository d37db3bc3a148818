package readlease

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// usableDuration leaves a margin for a leader's clock that runs up to 11% faster than the holder's.
const usableDuration = wire.ReadLeaseDuration * 9 / 10

// Clock returns the time since some fixed instant. It must count the time during which the process or its
// machine was suspended, which Go's monotonic clock does not.
type Clock func() time.Duration

// instant is a reading of the Clock and of the wall clock.
type instant struct {
	elapsed time.Duration
	wall    time.Time
}

func (c *Cache) readClocks() instant {
	return instant{c.clock(), c.volume.Client.Config().WallClock().Round(0)}
}

func (s *shard) getRemainingTime(now instant) time.Duration {
	return getRemainingTime(s.renewalTime, now)
}

// getRemainingTime returns for how long a renewal, which may be nil, stays usable. A jump of the wall clock can reveal a pause
// that the Clock has missed, so it counts as well.
func getRemainingTime(renewalTime *instant, now instant) time.Duration {
	if renewalTime == nil {
		return 0
	}
	return usableDuration - max(now.elapsed-renewalTime.elapsed, now.wall.Sub(renewalTime.wall).Abs())
}

// View reads the facts of leased objects. It is valid during one call of Cache.View.
type View struct {
	cache  *Cache
	shards []*shard
}

// Get returns the value of a fact, or nil if it is unknown or its object has no lease.
func (v *View) Get(object Object, key any) any {
	e, ok := v.cache.entries.Get(object)
	if !ok || !e.isGranted {
		return nil
	}
	if s := v.cache.getShard(object); !slices.Contains(v.shards, s) {
		v.shards = append(v.shards, s)
	}
	return e.facts[key].Value
}

// View calls read, which must not block, and reports whether read returned true and all facts that it got were
// current at one instant of the call. Otherwise the caller must discard them, and ask the servers.
func (c *Cache) View(read func(*View) bool) (isCurrent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnabled || c.isClosed {
		return false
	}
	view := View{cache: c}
	isCurrent = read(&view)
	now := c.readClocks()
	for _, s := range view.shards {
		isCurrent = isCurrent && s.getRemainingTime(now) > 0
		if !s.isRenewing {
			// After an idle time, one round trip restores the leases of all shards.
			for _, other := range c.shards {
				other.recordUse()
			}
		}
		s.recordUse()
	}
	return isCurrent
}
