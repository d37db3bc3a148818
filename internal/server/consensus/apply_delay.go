package consensus

import "time"

// applyDelay measures the time from the commit of an entry until it has applied, for one entry at a time. The group's mutex
// guards it.
type applyDelay struct {
	// sampledIndex is 0 unless an entry is being measured.
	sampledIndex uint64
	commitTime   time.Time
	lastDelay    time.Duration
}

func (d *applyDelay) recordCommit(index uint64) {
	if d.sampledIndex == 0 {
		d.sampledIndex, d.commitTime = index, time.Now()
	}
}

func (d *applyDelay) recordApplied(index uint64) {
	if d.sampledIndex != 0 && index >= d.sampledIndex {
		d.sampledIndex, d.lastDelay = 0, time.Since(d.commitTime)
	}
}

// GetApplyDelay returns how long a recent entry took from its commit until it had applied. It excludes the Raft round.
func (g *Group) GetApplyDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	d := &g.applier.delay
	if d.sampledIndex > g.appliedIndex {
		return max(d.lastDelay, time.Since(d.commitTime))
	}
	return d.lastDelay
}
