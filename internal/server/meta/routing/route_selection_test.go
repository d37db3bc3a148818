package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type selectorFixture struct {
	routeSelector
	now time.Time
}

// runRounds answers each path's probes after its delay, and returns the last route's proxy.
func (f *selectorFixture) runRounds(duration time.Duration, delays map[string]time.Duration) string {
	for endTime := f.now.Add(duration); f.now.Before(endTime); f.now = f.now.Add(probeInterval) {
		for proxy, delay := range delays {
			path := f.getPath(proxy)
			path.sendTime = f.now.Add(-min(delay, probeTimeout))
			path.recordResult(f.now, delay != unreachable)
		}
		f.selectRoute(f.now)
	}
	return f.proxy
}

func TestTunnelNeedsLastingAndLargeGain(t *testing.T) {
	const fast = time.Millisecond
	f := &selectorFixture{now: time.Now()}
	require.Empty(t, f.runRounds(time.Minute, map[string]time.Duration{directPath: 150 * time.Millisecond, "a": fast}))
	require.Empty(t, f.runRounds(time.Minute, map[string]time.Duration{directPath: 2 * time.Second, "a": time.Second}))
	require.Empty(t, f.runRounds(probeInterval, map[string]time.Duration{directPath: 2 * time.Second, "a": fast}))
	require.Empty(t, f.runRounds(time.Second, map[string]time.Duration{directPath: fast, "a": fast}))
	require.Equal(t, "b", f.runRounds(time.Second, map[string]time.Duration{directPath: unreachable, "a": time.Second, "b": fast}))
	require.Equal(t, "a", f.runRounds(time.Second, map[string]time.Duration{directPath: unreachable, "a": time.Second, "b": unreachable}))
	require.Empty(t, f.runRounds(time.Second, map[string]time.Duration{directPath: unreachable, "a": unreachable, "b": unreachable}), "the server is down")
}

func TestLinkThatFailsUnderTrafficIsTriedLessOften(t *testing.T) {
	f := &selectorFixture{now: time.Now()}
	congested, idle := map[string]time.Duration{directPath: time.Second, "a": 1}, map[string]time.Duration{directPath: 1, "a": 1}
	for _, holdTime := range []time.Duration{minHoldTime, 2 * minHoldTime, 4 * minHoldTime} {
		require.Equal(t, "a", f.runRounds(time.Second, congested))
		require.Equal(t, "a", f.runRounds(holdTime-time.Second, idle))
		require.Empty(t, f.runRounds(2*time.Second, idle))
	}
}
