package simulation

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The random faults are rarely long enough for entries to leave memory, so these runs begin with one that is.
func TestCatchUpSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(s *simulation) { s.catchUp = &catchUpObserver{commitIndices: map[raftPosition]uint64{}} })
}

// catchUpObserver counts the requests of the two ways in which a metadata server catches up.
type catchUpObserver struct {
	snapshotCount, archivedRunCount atomic.Int64

	mutex sync.Mutex
	// commitIndices holds the highest commit index that the leader of a group and term has announced.
	commitIndices map[raftPosition]uint64
}

func (o *catchUpObserver) wrapObserver(observe func(*simcluster.Node, rpc.Peer, rpc.Message)) func(*simcluster.Node, rpc.Peer, rpc.Message) {
	return func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		observe(server, caller, request)
		switch request := request.(type) {
		case *wire.SnapshotChunk:
			if request.Last {
				o.snapshotCount.Add(1)
			}
		case *wire.RaftBatch:
			o.mutex.Lock()
			defer o.mutex.Unlock()
			for _, message := range request.Messages {
				term, count := raftPosition{group: message.Group, term: message.Term}, uint64(len(message.Entries))
				// An archived run commits exactly its own entries, which are old.
				if count > 0 && message.Commit == message.Index+count && message.Commit < o.commitIndices[term] {
					o.archivedRunCount.Add(1)
				}
				o.commitIndices[term] = max(o.commitIndices[term], message.Commit)
			}
		}
	}
}

// injectMetaOutage makes one metadata server catch up from the log archive, and then one from snapshots,
// under load and over a lossy link.
func (s *simulation) injectMetaOutage() {
	random := s.newRandom("metadata outage")
	for _, isDiskLost := range []bool{false, true} {
		time.Sleep(2 * time.Second)
		node, requestCount := choose(random, s.cluster.Meta), &s.catchUp.archivedRunCount
		s.logEvent("crash %s, losing its disk: %v", node.Name, isDiskLost)
		node.Crash()
		if isDiskLost {
			node.Disk, requestCount = vfs.NewCrashableMem(), &s.catchUp.snapshotCount
		} else {
			time.Sleep(6 * time.Second)
		}
		requestCount.Store(0)
		s.cluster.Net.SetHostFaults(node.Name, simnet.Faults{MinDelay: baseNetwork.MinDelay, MaxDelay: 20 * time.Millisecond, LossRate: 0.005})
		node.Start()
		for deadline := time.Now().Add(recoveryTimeout); !s.getConsensusStatus(node).GetCaughtUp(); time.Sleep(100 * time.Millisecond) {
			require.True(s.t, time.Now().Before(deadline), "%s has not caught up", node.Name)
		}
		s.cluster.Net.SetHostFaults(node.Name, simnet.Faults{})
		require.Positive(s.t, requestCount.Load(), "the catch-up took another path; isDiskLost is %v", isDiskLost)
	}
}
