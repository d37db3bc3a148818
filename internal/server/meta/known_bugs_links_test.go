package meta_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (f *linkFixture) setRoundTripTime(first, second string, roundTripTime time.Duration) {
	f.cluster.Net.SetLinkFaults(first, second, simnet.Faults{MinDelay: roundTripTime / 2, MaxDelay: roundTripTime / 2})
}

func TestServerRegainsVoteBehindBrokenLinkBesideSlowLink(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[1].Crash()
		f.breakLinksOfMeta1("both", "meta2")
		time.Sleep(5 * time.Second)
		f.setRoundTripTime("meta1", "meta3", 800*time.Millisecond)
		time.Sleep(2 * time.Second)
		f.cluster.Meta[1].Start()
		time.Sleep(30 * time.Second)
		knownbug.ExpectIntermittentFailure(t, "survey1", func(t require.TestingT) {
			f.truncateFiles(t)
			require.True(t, f.getClusterGroupStatus().Voter)
		})
	})
}

func TestClusterGroupMovesAtMostOnceToVoterWithSlowDisk(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		firstTerm := f.getClusterGroupStatus().Term
		f.cluster.Meta[1].Crash()
		time.Sleep(5 * time.Second)
		f.cluster.Meta[2].SetSyncDelay(800 * time.Millisecond)
		f.breakLinksOfMeta1("both", "meta2")
		time.Sleep(10 * time.Second)
		f.cluster.Meta[1].Start()
		time.Sleep(2 * time.Minute)
		f.cluster.Meta[2].SetSyncDelay(0)
		f.cluster.Net.Heal() // meta2 learns the current term.
		time.Sleep(10 * time.Second)
		electionCount := int(f.getClusterGroupStatus().Term - firstTerm)
		knownbug.ExpectIntermittentFailure(t, "survey3", func(t require.TestingT) { require.LessOrEqual(t, electionCount, 3) })
	})
}

func TestQuorumWithLongRoundTripKeepsLeader(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.setRoundTripTime("meta1", "meta3", 800*time.Millisecond)
		f.cluster.Meta[1].Crash()
		time.Sleep(20 * time.Second)
		knownbug.ExpectIntermittentFailure(t, "survey4", f.truncateFiles)
	})
}

// truncateFiles commits in each shard. Each call has the default timeout, so slow links alone do not fail it.
func (f *linkFixture) truncateFiles(t require.TestingT) {
	for shard, file := range f.files {
		require.NoError(t, f.Truncate(f.t.Context(), file, 100), "shard %d", shard)
	}
}
