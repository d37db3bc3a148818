package mount_test

import (
	"errors"
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const abortingWriterScript = `ulimit -c 0; exec 3>&1 >>"$0"; echo >&3; read line; echo record; kill -ABRT $$`

func TestAbortedWriterExitsBeforeItsCommit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel() // This process opens no file of a mount.
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--write-back").path}
	writer := exec.Command("sh", "-c", abortingWriterScript, f.onA("log"))
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	resume := f.pauseNodes(cluster.StorageNodes())
	_, err = io.WriteString(input, "\n")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- writer.Wait() }()
	waitUntil(t, "the writer has exited", func() bool { return len(result) > 0 })
	resume()
	require.ErrorContains(t, <-result, "aborted")
}
