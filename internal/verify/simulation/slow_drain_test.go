package simulation

import (
	"testing"
	"testing/synctest"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This seed drains one of three storage servers while another takes 3 s for each sync.
func TestCallsDoNotStallDuringDrainBesideSlowDisk(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	s := &simulation{seed: 5207, lasting: &lastingWorkload{}}
	synctest.Test(t, s.run)
	s.checkHistories(t)
}
