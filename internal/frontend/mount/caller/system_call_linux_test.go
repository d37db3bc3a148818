package caller

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A thread that waits for a CPU is "running" too, so a timeout would leave the call of a starved writer untraced.
func TestWaitForSystemCallOutlastsARunningThread(t *testing.T) {
	t.Parallel()
	busy := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do :; done")
	output, err := busy.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, busy.Start())
	t.Cleanup(func() { _ = busy.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 3*callerPollTimeout/2)
	defer cancel()
	for ctx.Err() == nil { // A page fault can block the process.
		start := time.Now()
		if _, ok := WaitForSystemCall(ctx, uint32(busy.Process.Pid)); !ok {
			require.True(t, ctx.Err() != nil || time.Since(start) < callerPollTimeout, "the wait ended after %v, before its context", time.Since(start))
		}
	}
}
