package simulation

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// This seed drains one of three storage servers while another takes 3 s for each sync.
func TestCallsDoNotStallDuringDrainBesideSlowDisk(t *testing.T) {
	t.Parallel()
	s := &simulation{seed: 5207}
	s.lasting = &lastingWorkload{isDurationCheckDeferred: true}
	synctest.Test(t, s.run)
	s.checkHistories(t)
	knownbug.ExpectIntermittentFailure(t, "seed5207", func(t require.TestingT) { require.LessOrEqual(t, s.lasting.longestDuration, maxCallDuration) })
}
