package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSelectSuccessor(t *testing.T) {
	type leader = *leaderHealth
	type candidate = *candidateHealth
	const slow = 40 * time.Millisecond
	for _, scenario := range []struct {
		name string
		// change gets a healthy leader of rank 0, and the candidates with the IDs and ranks 1 and 2. Each leads 2 shards of at most 3.
		change         func(l leader, first, second candidate)
		expectedID     uint64
		expectedReason string
	}{
		{"healthy", func(leader, candidate, candidate) {}, 0, ""},
		{"starved", func(l leader, _, _ candidate) { l.tickDelay = slow }, 1, "starved process"},
		{"delayed briefly", func(l leader, _, _ candidate) { l.tickDelay, l.hasLastingDelay = slow, false }, 0, ""},
		{"all starved", func(l leader, a, b candidate) { l.tickDelay, a.tickDelay, b.tickDelay = slow, slow/3, slow/3 }, 0, ""},
		{"starved beside a cooldown", func(l leader, a, _ candidate) { l.tickDelay, a.declinesLoad = slow, true }, 2, "starved process"},
		{"starved beside a backlog and a distant server", func(l leader, a, b candidate) { l.tickDelay, a.isLagging, b.isDistant = slow, true, true }, 0, ""},
		{"starved beside a server at its limit", func(l leader, a, _ candidate) { l.tickDelay, a.shardCount = minStarvedDelay, 3 }, 2, "starved process"},
		{"starved beside servers at their limits", func(l leader, a, b candidate) { l.tickDelay, a.shardCount, b.shardCount = minStarvedDelay, 3, 3 }, 0, ""},
		{"starved below their speed per shard", func(l leader, a, b candidate) { l.tickDelay, a.shardCount, b.shardCount = slow, 5, 3 }, 2, "starved process"},
		{"starved in group 0", func(l leader, a, _ candidate) { l.tickDelay, l.isFirstGroup, a.shardCount = slow, true, 5 }, 1, "starved process"},
		{"just after an attempt", func(l leader, _, _ candidate) { l.tickDelay, l.ticksSinceAttempt = slow, 1 }, 0, ""},
		{"after a failed attempt", func(l leader, a, _ candidate) { l.tickDelay, a.attemptTick = slow, 1 }, 2, "starved process"},
		{"cut off", func(l leader, a, _ candidate) { l.isCutOff, a.tickDelay = true, slow }, 2, "cut off from clients"},
		{"stalled disk", func(l leader, a, b candidate) { l.writeAge, a.matchIndex, b.matchIndex, a.writeTicks = 30, 1, 1, 11 }, 2, "stalled disk"},
		{"stalled disk that a barrier needs", func(l leader, a, _ candidate) {
			l.writeAge, l.isInEveryQuorum, l.hasLearner, a.matchIndex = 30, true, true, 1
		}, 0, ""},
		{"stalled disk that every quorum needs", func(l leader, a, _ candidate) { l.writeAge, l.isInEveryQuorum, a.matchIndex = 80, true, 1 }, 0, ""},
		{"stale group 0", func(l leader, a, _ candidate) { l.staleTicks, a.followsClusterGroup = 20, false }, 2, "stale replica of group 0"},
		{"move", func(l leader, a, _ candidate) { l.isLeaving, a.isAssigned = true, false }, 2, "move"},
		{"rank", func(l leader, _, b candidate) { l.rank, b.rank = 3, 0 }, 2, "rank"},
		{"rank of another substitute", func(l leader, _, _ candidate) { l.rank = 3 }, 0, ""},
		{"rank in group 0", func(l leader, a, _ candidate) { l.rank, l.isFirstGroup, a.healthyTicks = 3, true, 120 }, 1, "rank"},
		{"rank after a short recovery", func(l leader, a, _ candidate) { l.rank, a.rank, a.healthyTicks = 2, 0, 59 }, 0, ""},
		{"rank of a starved server", func(l leader, a, _ candidate) { l.rank, a.rank, a.tickDelay = 2, 0, slow }, 0, ""},
		{"rank of a server at its limit", func(l leader, a, _ candidate) { l.rank, a.shardCount = 2, 3 }, 0, ""},
		{"rank of a preferred server at its limit", func(l leader, a, _ candidate) { l.rank, a.rank, a.shardCount = 1, 0, 3 }, 1, "rank"},
		{"rank refused", func(l leader, a, _ candidate) { l.rank, a.rank, l.refusesRebalancing = 3, 0, true }, 0, ""},
		{"beyond the limit", func(l leader, a, _ candidate) { l.rank, l.shardCount, a.shardCount = 1, 4, 3 }, 2, "uneven shard counts"},
		{"uneven", func(l leader, _, b candidate) { l.rank, l.shardCount, b.shardCount = 3, 4, 1 }, 2, "uneven shard counts"},
		{"uneven by one", func(l leader, _, _ candidate) { l.rank, l.shardCount = 3, 3 }, 0, ""},
		{"uneven by one and group 0", func(l leader, _, _ candidate) { l.rank, l.shardCount, l.isPreferredByFirstGroup = 3, 3, true }, 1, "uneven shard counts"},
		{"uneven beside group 0", func(l leader, a, _ candidate) { l.rank, l.shardCount, a.isPreferredByFirstGroup = 3, 4, true }, 2, "uneven shard counts"},
		{"uneven until other shards return", func(l leader, a, _ candidate) { l.rank, l.shardCount, a.shardCount, a.preferredCount = 3, 3, 0, 2 }, 0, ""},
		{"uneven at the preferred leader", func(l leader, _, _ candidate) { l.shardCount = 4 }, 0, ""},
		{"uneven beside an older release", func(l leader, a, _ candidate) { l.rank, a.shardCount, a.reportsShardCount = 3, 0, false }, 0, ""},
		{"uneven after a short recovery", func(l leader, a, _ candidate) { l.rank, l.termTicks, a.shardCount, a.healthyTicks = 3, 21, 0, 59 }, 0, ""},
		{"uneven after an election", func(l leader, a, _ candidate) { l.rank, a.shardCount, a.healthyTicks = 3, 0, 2 }, 1, "uneven shard counts"},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			l, candidates := leaderHealth{ticksSinceAttempt: math.MaxUint64, shardCount: 2, shardLimit: 3, hasLastingDelay: true}, make([]candidateHealth, 2)
			for index := range candidates {
				candidates[index] = candidateHealth{
					replicaHealth: replicaHealth{followsClusterGroup: true, healthyTicks: 100, reportsShardCount: true},
					id:            uint64(index + 1), rank: index + 1, isAssigned: true, isUpToDate: true, shardCount: 2,
				}
			}
			scenario.change(&l, &candidates[0], &candidates[1])
			id, reason := selectSuccessor(l, candidates)
			require.Equal(t, scenario.expectedID, id)
			if id != 0 {
				require.Equal(t, scenario.expectedReason, reason.name)
			}
		})
	}
}

func TestOnlyLastingDelayCountsAsStarvation(t *testing.T) {
	h, now := &serverHealth{}, time.Now()
	recordTicks := func(count int, interval time.Duration) (isEverStarved bool) {
		for range count {
			now = now.Add(interval)
			h.recordTick(now, clientCounts{})
			isEverStarved = isEverStarved || isStarved(h.getTickDelay(), 0)
		}
		return isEverStarved
	}
	require.False(t, recordTicks(10, tickInterval))
	require.False(t, recordTicks(2, 500*time.Millisecond))
	require.False(t, recordTicks(40, tickInterval))
	require.True(t, recordTicks(3, 100*time.Millisecond))
}

func TestCooldownDoublesWhileCauseReturns(t *testing.T) {
	h, now := &serverHealth{}, time.Now()
	for _, expected := range []time.Duration{minCooldown, 2 * minCooldown, 4 * minCooldown} {
		h.startCooldown(now)
		h.startCooldown(now.Add(time.Second)) // For another group.
		require.Equal(t, now.Add(expected), h.cooldownEndTime)
		now = now.Add(expected + 5*time.Second)
	}
	h.startCooldown(now.Add(time.Hour))
	require.Equal(t, minCooldown, h.cooldown)
}

func TestOnlyForwardingWithoutNewConnectionsCountsAsCutOff(t *testing.T) {
	h, now, counts := &serverHealth{}, time.Now(), clientCounts{}
	record := func(duration time.Duration, requestCount, forwardedCount, dialCount uint64) (isCutOff bool) {
		h.requestCount, now = h.requestCount+requestCount, now.Add(duration)
		counts = clientCounts{counts.forwarded + forwardedCount, counts.accepted + dialCount}
		h.recordTick(now, counts)
		return h.isCutOff
	}
	require.False(t, record(0, 0, 0, 0))
	require.False(t, record(cutOffWindow, 300, 300, 0), "the handshakes have yet to end")
	require.False(t, record(handshakeDelay, 400, 300, 500))
	for range 10 {
		require.False(t, record(cutOffWindow+handshakeDelay, 200, 150, 150), "idle clients redial one after another")
	}
	require.True(t, record(cutOffWindow+handshakeDelay, 1200, 800, 10))
	require.False(t, record(cutOffWindow, 1200, 0, 0))
}
