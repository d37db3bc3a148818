package simulation

import (
	"testing"
	"testing/synctest"
)

// This seed drains one of three storage servers while another takes 3 s for each sync.
func TestCallsDoNotStallDuringDrainBesideSlowDisk(t *testing.T) {
	t.Parallel()
	s := &simulation{seed: 5207, lasting: &lastingWorkload{}}
	synctest.Test(t, s.run)
	s.checkHistories(t)
}
