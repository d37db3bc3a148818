package namespace

// A client requests the hold of a file up to 2 s after opening it. If it is cut off before that, the file must
// still last as long as its session. So the grace period is longer while any session may be silent.

import (
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

// By default a pass takes 1 s.
const (
	passesPerGracePeriod = 10
	// passesPerLongGracePeriod covers the delay of a hold, the session's lease of 15 s and the client's reconnection.
	passesPerLongGracePeriod = 2 + 15 + passesAfterSilence
	// passesAfterSilence lets a client that has renewed its session commit its holds.
	passesAfterSilence = 3
	// passesAfterElection exceeds the 6.25 s that a new leader of the cluster group takes to replicate a silence.
	passesAfterElection = 7
)

// graceTimer measures the grace periods of one shard's orphans in passes. It starts empty in every term, so the time
// without a leader is not taken from a grace period.
type graceTimer struct {
	// sequences has the end of the orphan queue at each pass whose grace period has not ended.
	sequences   []uint64
	clusterTerm uint64
	// uncertainPassCount is the number of passes for which the long period still applies.
	uncertainPassCount int
}

// advance records a pass at which the orphan queue ends at sequence. It returns the sequence through which a grace
// period has now ended, if any has.
func (t *graceTimer) advance(clusterGroup *consensus.Group, sequence uint64) (throughSequence uint64, hasEnded bool) {
	if term, _ := clusterGroup.Leadership(); term != t.clusterTerm {
		t.clusterTerm, t.uncertainPassCount = term, passesAfterElection
	} else if mayHaveSilentSession(clusterGroup) {
		t.uncertainPassCount = max(t.uncertainPassCount, 1+passesAfterSilence)
	}
	passCount := passesPerGracePeriod
	if t.uncertainPassCount > 0 {
		t.uncertainPassCount--
		passCount = passesPerLongGracePeriod
	}
	t.sequences = append(t.sequences, sequence)
	endedCount := len(t.sequences) - passCount
	if endedCount <= 0 {
		return 0, false
	}
	throughSequence, t.sequences = t.sequences[endedCount-1], t.sequences[endedCount:]
	return throughSequence, true
}

func mayHaveSilentSession(clusterGroup *consensus.Group) bool {
	hasSilentSession := true
	_ = clusterGroup.ReadLocal(func(r kv.Reader) error { // After a failure, the longer period applies.
		hasSilentSession = cluster.HasSilentSession(r)
		return nil
	})
	return hasSilentSession || !clusterGroup.HasLeaderContact()
}
