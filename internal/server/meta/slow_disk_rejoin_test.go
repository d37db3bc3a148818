package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestClusterGroupMovesAtMostOnceToVoterWithSlowDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		firstTerm := f.getClusterGroupStatus().Term
		f.cluster.Meta[1].Crash()
		time.Sleep(5 * time.Second)
		f.cluster.Meta[2].SetSyncDelay(800 * time.Millisecond)
		f.breakLinksOfMeta1("both", "meta2")
		time.Sleep(10 * time.Second)
		f.cluster.Meta[1].Start()
		time.Sleep(2 * time.Minute)
		require.True(t, f.getClusterGroupStatus().Voter)
		f.cluster.Meta[2].SetSyncDelay(0)
		f.cluster.Net.Heal() // meta2 learns the current term.
		time.Sleep(10 * time.Second)
		electionCount := int(f.getClusterGroupStatus().Term - firstTerm)
		require.LessOrEqual(t, electionCount, 3)
	})
}

// No barrier can commit, so meta2 needs the end of meta1's term for a survey.
func TestServerRegainsVoteBesideLeaderWithHungDisk(t *testing.T) {
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[1].Crash()
		time.Sleep(5 * time.Second)
		f.cluster.Meta[0].SetSyncsHung(true)
		defer f.cluster.Meta[0].SetSyncsHung(false)
		f.cluster.Meta[1].Start()
		time.Sleep(time.Minute)
		require.True(t, f.getClusterGroupStatus().Voter)
	})
}

// The barrier needs both other servers, so its commit outlasts a survey.
func TestServerRegainsVoteBesideSlowDisk(t *testing.T) {
	for _, slowIndex := range []int{0, 2} {
		t.Run(fmt.Sprint("meta", slowIndex+1), func(t *testing.T) {
			t.Parallel()
			runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
				f.cluster.Meta[1].Crash()
				time.Sleep(5 * time.Second)
				f.cluster.Meta[slowIndex].SetSyncDelay(1200 * time.Millisecond)
				f.cluster.Meta[1].Start()
				time.Sleep(30 * time.Second)
				require.True(t, f.getClusterGroupStatus().Voter)
				f.cluster.Meta[slowIndex].Crash()
				f.truncateFiles(t)
			})
		})
	}
}

func TestServerRegainsVoteBesideVerySlowDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithLinkFixture(t, 3, func(t *testing.T, f *linkFixture) {
		f.cluster.Meta[1].Crash()
		time.Sleep(5 * time.Second)
		f.cluster.Meta[2].SetSyncDelay(11 * time.Second)
		f.cluster.Meta[1].Start()
		time.Sleep(2 * time.Minute)
		require.True(t, f.getClusterGroupStatus().Voter)
	})
}
