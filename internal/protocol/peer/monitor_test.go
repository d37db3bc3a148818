package peer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

var startTime = time.Unix(1_000_000, 0)

// connection drives a Monitor as package rpc does.
type connection struct {
	*peer.Monitor
	now   time.Time
	calls []peer.Call
}

func newConnection(link *peer.Link, roundTrip time.Duration) *connection {
	c := &connection{Monitor: new(peer.Monitor), now: startTime}
	c.Initialize(link, startTime, false)
	c.RecordEstablishment()
	c.answerPing(roundTrip)
	return c
}

func (c *connection) answerPing(roundTrip time.Duration) {
	timestamp := c.GetTimestamp(c.now)
	c.now = c.now.Add(roundTrip)
	c.RecordRead(c.now, 19, false)
	c.RecordPong(c.now, timestamp)
}

func (c *connection) sendRequest(size int32) peer.Call {
	c.calls = append(c.calls, c.RecordRequest(c.now, 1, size))
	return c.calls[len(c.calls)-1]
}

func (c *connection) runTick() peer.Actions {
	c.now = c.now.Add(timing.Tick)
	return c.RecordTick(c.now, c.calls)
}

func TestSilentServerIsDetected(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip   time.Duration
		requestSize int32
		// The ticks count from the request. The server's last bytes precede the first.
		expectedEventTicks  []int
		expectedFailureTick int
	}{
		"LAN":                 {time.Millisecond, 100, []int{2, 7}, 31},
		"large upload on LAN": {time.Millisecond, 1 << 20, []int{2, 7}, 31},
		"WAN":                 {100 * time.Millisecond, 100, []int{2, 9}, 33},
		"large upload on WAN": {100 * time.Millisecond, 1 << 20, []int{2, 9}, 103},
		"queueing delay":      {150 * time.Millisecond, 100, []int{2, 18}, 42},
	} {
		t.Run(name, func(t *testing.T) {
			c := newConnection(new(peer.Link), test.roundTrip)
			call := c.sendRequest(test.requestSize)
			var eventTicks []int
			for tick := 1; tick < test.expectedFailureTick; tick++ {
				actions := c.runTick()
				if actions.HasEvent(call) {
					eventTicks = append(eventTicks, tick)
				}
				require.Equal(t, tick >= test.expectedEventTicks[1], actions.Status.Unresponsive, "tick %d", tick)
				require.Zero(t, actions.FatalSilence, "tick %d", tick)
			}
			require.Equal(t, test.expectedEventTicks, eventTicks)
			require.NotZero(t, c.runTick().FatalSilence)
		})
	}
}

func TestKernelAcknowledgementsKeepConnectionForOneMinute(t *testing.T) {
	c := newConnection(new(peer.Link), time.Millisecond)
	c.sendRequest(100)
	for range 700 {
		actions := c.runTick()
		require.Equal(t, actions.FatalSilence > 0 && actions.FatalSilence < time.Minute, actions.AcknowledgementPeriod > 0)
	}
}

func TestServerThatHoldsRequestStaysResponsive(t *testing.T) {
	c := newConnection(new(peer.Link), time.Millisecond)
	call, pingCount, hasNewPong := c.sendRequest(100), 0, false
	for tick := 1; !c.GetStatus().IsStuck(call.SendTime); tick++ {
		actions := c.runTick()
		require.False(t, actions.Status.Unresponsive)
		require.Equal(t, hasNewPong || tick == 2, actions.HasEvent(call), "tick %d", tick)
		if hasNewPong = actions.NeedsPing; hasNewPong {
			c.answerPing(0)
			pingCount++
		}
	}
	require.InDelta(t, 22.5, c.now.Sub(call.SendTime).Seconds(), 0.5)
	require.Less(t, pingCount, 30, "pings back off to one per second")
}

func TestIdleConnectionNeedsNoTicks(t *testing.T) {
	c := newConnection(new(peer.Link), time.Millisecond)
	call := c.sendRequest(100)
	require.True(t, c.runTick().NeedsTick)
	c.RecordRead(c.now, 100, false)
	c.RecordResponse(c.now, call)
	c.calls = nil
	require.False(t, c.runTick().NeedsTick)
}

func TestRoundTripEstimate(t *testing.T) {
	for name, test := range map[string]struct{ sample, expected time.Duration }{
		"falls at once":    {2 * time.Millisecond, 2 * time.Millisecond},
		"rises slowly":     {15 * time.Millisecond, 12 * time.Millisecond},
		"clamps one stall": {10 * time.Second, 14 * time.Millisecond},
	} {
		c := newConnection(new(peer.Link), 11*time.Millisecond)
		c.answerPing(test.sample)
		for _, timestamp := range []uint64{0, 1, c.GetTimestamp(c.now) + 1, 1 << 63} { // Unsolicited, repeated and invented.
			c.RecordPong(c.now, timestamp)
		}
		require.Equal(t, test.expected, c.GetStatus().RoundTrip, name)
	}
}

func TestDistanceFollowsNearestResponsiveServer(t *testing.T) {
	link := new(peer.Link)
	near, far := newConnection(link, time.Millisecond), newConnection(link, 30*time.Millisecond)
	require.False(t, link.IsWAN())
	near.RecordFailure()
	far.answerPing(40 * time.Millisecond)
	require.Equal(t, 30*time.Millisecond, link.GetShortestRoundTrip())
	require.True(t, link.IsWAN())
}
