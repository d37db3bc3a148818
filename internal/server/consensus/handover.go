package consensus

// selectSuccessor alone decides when a leader gives its group away. It reads no clock and no shared state;
// handover_health.go measures its input. Safety does not depend on who leads.

import (
	"cmp"
	"slices"
	"time"
)

const (
	// rebalanceTicks is how long a group's preferred leader must be healthy before it gets the group. Another server
	// gets group 0 from one of a worse rank after rankDelayTicks per rank.
	rebalanceTicks = 60
	rankDelayTicks = 20
	// A server that leads two shards fewer gets one after rebalanceTicks too. In the first
	// rankDelayTicks of a term, promptEvenOutTicks suffice, because the backlog of the election would fall on one server.
	promptEvenOutTicks = 2
	// firstGroupDelayTicks is added to the delays for rank in group 0, whose leader counts no silence of a session below 5 s. A server that
	// keeps failing and returning would otherwise keep every term shorter than that. It is not added after an outage
	// of that length, because the later handover would only prolong the sessions that fall silent before it.
	firstGroupDelayTicks = 100
	// stalledWriteTicks is the age of a pending write at which a disk is stalled.
	stalledWriteTicks = 20
	// minWriteSpeedup is how much faster the successor of a stalled disk must write. On equal disks the ratio reaches 2,
	// because a write can wait for the sync before its own.
	minWriteSpeedup = 3
	// fastWriteTicks bounds the writes of a successor for rank. The group accepts no command until that has synced its vote.
	fastWriteTicks = 4
	// staleFirstGroupTicks is how long a leader tolerates a stale replica of group 0 on its server.
	staleFirstGroupTicks = 20
	// A process is starved if its ticks are minStarvedDelay late, and minStarvedRatio times as late as another's.
	minStarvedDelay = 12 * time.Millisecond
	minStarvedRatio = 4
	// halfSpeedDelay is the tick delay of a process that is taken to run at half its speed.
	halfSpeedDelay = tickInterval / 2
	// urgentRetryTicks and rebalanceTicks space the attempts, during each of which the group accepts no command.
	urgentRetryTicks = 20
)

// replicaHealth is what a replica measures of itself and of its server.
type replicaHealth struct {
	// writeTicks is the duration of the last write, or the age of a pending one if that is more.
	writeTicks uint64
	// isLagging is set while the replica is not caught up, or its disk is stalled.
	isLagging bool
	// followsClusterGroup is set while the server's replica of group 0 is current.
	followsClusterGroup bool
	// tickDelay is the recent mean lateness of the server's ticks.
	tickDelay time.Duration
	// declinesLoad is set while the server is cut off from its clients, and for a time after it has shed load.
	declinesLoad bool
	// healthyTicks counts the consecutive ticks under this leader in which no replica of the server has lagged.
	healthyTicks uint64
	// hadLongOutage is set from when the replica has known no leader for firstGroupDelayTicks until it leads.
	hadLongOutage bool
	// reportedShardCount is the number of shards that the server leads or was offered earlier, if reportsShardCount is set.
	reportedShardCount int
	reportsShardCount  bool
	hasRecordedOffer   bool
}

// leaderHealth describes a leader.
type leaderHealth struct {
	rank       int
	matchIndex uint64
	// writeAge is that of the oldest pending write.
	writeAge  uint64
	tickDelay time.Duration
	// hasLastingDelay is set if tickDelay is not that of a short pause.
	hasLastingDelay bool
	// staleTicks counts the consecutive ticks without a current replica of group 0. hasFirstGroupLeader says that group has one.
	staleTicks          uint64
	hasFirstGroupLeader bool
	// isLeaving is set once this server's removal is the next step of a move.
	isLeaving bool
	// isCutOff is set while most requests reach the server through a proxy.
	isCutOff bool
	// isInEveryQuorum is set if the other responding voters are no majority. hasLearner is set if a learner responds.
	isInEveryQuorum, hasLearner bool
	// refusesRebalancing rules out a handover for rank alone.
	refusesRebalancing bool
	isFirstGroup       bool
	ticksSinceAttempt  uint64
	// termTicks is how long it has led.
	termTicks uint64
	// shardCount is the number of shards that the server leads. shardLimit is the highest such number if one server fails and
	// the others share its shards evenly, which is the load that each is sized for.
	shardCount, shardLimit  int
	isPreferredByFirstGroup bool
}

// candidateHealth describes a responding voter.
type candidateHealth struct {
	replicaHealth
	id         uint64
	rank       int
	isAssigned bool
	matchIndex uint64
	// isUpToDate is set if it has synced the last configuration and what was committed recently.
	isUpToDate bool
	// isDistant is set if its votes would arrive after the election timeout.
	isDistant bool
	// attemptTick is when it was last chosen, or 0 if that is long ago.
	attemptTick uint64
	// shardCount is the number of shards that its server leads or is being handed. preferredCount is the number that prefer it.
	shardCount, preferredCount int
	isPreferredByFirstGroup    bool
}

// handoverReason is a reason for a handover, with the candidates that it applies to.
type handoverReason struct {
	name       string
	retryTicks uint64
	// shedsLoad says that leading may be the cause, so the server must not take the group back soon.
	shedsLoad bool
	// needsOffer says that the candidate's count must include what other leaders hand to it (shard_offer.go).
	needsOffer bool
	isBetter   func(leader leaderHealth, candidate candidateHealth) bool
}

// handoverReasons has the most urgent first.
var handoverReasons = []handoverReason{
	// Its attempts follow each other at once, so that no new entry keeps a successor with a slow disk from catching up.
	{name: "stalled disk", isBetter: func(l leaderHealth, c candidateHealth) bool {
		// A successor would speed up no commit, and delay a learner's barrier. A disk that is slower still commits no barrier in time.
		isNeeded := l.isInEveryQuorum && (!l.hasLearner || l.writeAge < 2*stalledWriteTicks)
		return l.writeAge >= stalledWriteTicks && !isNeeded && c.matchIndex > l.matchIndex && c.writeTicks <= l.writeAge/minWriteSpeedup
	}},
	{name: "stale replica of group 0", retryTicks: urgentRetryTicks, isBetter: func(l leaderHealth, c candidateHealth) bool {
		// A shard's leader serves nothing without that replica. If group 0 has no leader, all replicas are equally stale.
		return l.staleTicks >= staleFirstGroupTicks && c.canLead() && (l.hasFirstGroupLeader || c.followsClusterGroup)
	}},
	{name: "starved process", retryTicks: urgentRetryTicks, shedsLoad: true, isBetter: func(l leaderHealth, c candidateHealth) bool {
		// A successor beyond its limit may fall behind itself, which costs more than the late answers of this leader.
		return l.hasLastingDelay && isStarved(l.tickDelay, c.tickDelay) && c.canTakeLoad(l) &&
			(c.isBelowShardLimit(l) || getRelativeLoad(c.shardCount+1, c.tickDelay) < getRelativeLoad(l.shardCount, l.tickDelay))
	}},
	{name: "cut off from clients", retryTicks: urgentRetryTicks, shedsLoad: true, isBetter: func(l leaderHealth, c candidateHealth) bool {
		return l.isCutOff && c.canTakeLoad(l)
	}},
	{name: "move", retryTicks: rebalanceTicks, isBetter: func(l leaderHealth, c candidateHealth) bool {
		return l.isLeaving && c.isAssigned && c.canLead()
	}},
	{name: "rank", retryTicks: urgentRetryTicks, isBetter: func(l leaderHealth, c candidateHealth) bool {
		requiredTicks := uint64(cmp.Or(c.rank*rankDelayTicks, rebalanceTicks))
		if l.isFirstGroup && !c.hadLongOutage {
			requiredTicks += firstGroupDelayTicks
		}
		return c.rank < l.rank && (c.rank == 0 || l.isFirstGroup) && c.canRebalance(l, requiredTicks)
	}},
	{name: "uneven shard counts", retryTicks: urgentRetryTicks, needsOffer: true, isBetter: func(l leaderHealth, c candidateHealth) bool {
		requiredTicks := uint64(rebalanceTicks)
		if l.termTicks <= rankDelayTicks {
			requiredTicks = promptEvenOutTicks
		}
		// Without its report, the count could be too low, and the shard would return. A server that recovers gets its
		// preferred shards, from other leaders and at the same time.
		nextLoad := getLoad(max(c.shardCount, c.preferredCount)+1, c.isPreferredByFirstGroup)
		isUneven := c.reportsShardCount && nextLoad < getLoad(l.shardCount, l.isPreferredByFirstGroup)
		return l.rank > 0 && !l.isFirstGroup && c.isAssigned && isUneven && c.canRebalance(l, requiredTicks)
	}},
}

func isStarved(tickDelay, otherTickDelay time.Duration) bool {
	return tickDelay >= max(minStarvedDelay, minStarvedRatio*otherTickDelay)
}

// getLoad counts group 0 as half a shard, so that its leader gets an additional shard last.
func getLoad(shardCount int, isPreferredByFirstGroup bool) int {
	if isPreferredByFirstGroup {
		return 2*shardCount + 1
	}
	return 2 * shardCount
}

// getRelativeLoad returns a server's shards per unit of its speed.
func getRelativeLoad(shardCount int, tickDelay time.Duration) float64 {
	return float64(shardCount) * (1 + float64(tickDelay)/float64(halfSpeedDelay))
}

// isBelowShardLimit reports whether the candidate is sized for the leader's group too. Group 0 is no shard.
func (c candidateHealth) isBelowShardLimit(l leaderHealth) bool {
	return l.isFirstGroup || c.shardCount < l.shardLimit
}

// canLead excludes a replica with a backlog, because a leader serves no request until it has applied its log.
func (c candidateHealth) canLead() bool { return c.isUpToDate && !c.isLagging }

// canTakeLoad excludes a candidate that would be no better than a leader which still works.
func (c candidateHealth) canTakeLoad(l leaderHealth) bool {
	return c.canLead() && c.followsClusterGroup && !c.isDistant && !c.declinesLoad && !isStarved(c.tickDelay, l.tickDelay)
}

// canRebalance reports whether the candidate is worth an election that no fault requires.
func (c candidateHealth) canRebalance(l leaderHealth, requiredTicks uint64) bool {
	return !l.refusesRebalancing && c.healthyTicks >= requiredTicks && c.writeTicks < fastWriteTicks && c.canTakeLoad(l) &&
		(c.attemptTick == 0 || l.ticksSinceAttempt >= requiredTicks)
}

// getLoadOrder puts a shard's preferred leader first, and its other servers by their loads.
func (c candidateHealth) getLoadOrder(l leaderHealth) int {
	if c.rank == 0 || l.isFirstGroup {
		return 0
	}
	return 1 + getLoad(c.shardCount, c.isPreferredByFirstGroup)
}

// selectSuccessor returns a nil reason if the leader stays. Failed attempts rotate over the candidates, because one that
// reaches only the leader loses every election.
func selectSuccessor(leader leaderHealth, candidates []candidateHealth) (id uint64, reason *handoverReason) {
	for index := range handoverReasons {
		reason := &handoverReasons[index]
		var better []candidateHealth
		for _, candidate := range candidates {
			if leader.ticksSinceAttempt >= reason.retryTicks && reason.isBetter(leader, candidate) {
				better = append(better, candidate)
			}
		}
		if len(better) > 0 {
			return slices.MinFunc(better, func(a, b candidateHealth) int {
				return cmp.Or(cmp.Compare(a.attemptTick, b.attemptTick), cmp.Compare(a.getLoadOrder(leader), b.getLoadOrder(leader)), cmp.Compare(a.rank, b.rank))
			}).id, reason
		}
	}
	return 0, nil
}
