package consensus

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestRecoveredPanicInGroupEndsProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const childVariable = "CONSENSUS_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		g := &Group{}
		require.PanicsWithValue(t, "defect", func() {
			require.True(t, g.lock())
			defer g.unlock()
			panic("defect")
		})
		g.lock()
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "stayed locked")
}
