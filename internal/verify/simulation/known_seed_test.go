package simulation

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The seed runs in a child process, because a simulation reports to its own testing.T.
func TestMovedNewShardElectsLeaderBesideSlowLink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSeedsWithLastingFaults$/^1184$", "-test.v", "-test.timeout=3m", "-first-seed=1184", "-seeds=1").CombinedOutput()
	require.Contains(t, string(output), "TestSeedsWithLastingFaults/1184")
	require.NoError(t, err, "%s", output)
}
