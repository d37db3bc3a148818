package simulation

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This seed gives one metadata server a congested link and then a broken one. Several checks can fail, so it runs in a child process.
func TestCallsDoNotStallBesideTwoFaultyLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const name = "TestSeedsWithLastingFaults/20100"
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", name+"$", "-first-seed", "20100", "-seeds", "1").CombinedOutput()
	require.Contains(t, string(output), name)
	require.NoError(t, err, "%s", output)
}
