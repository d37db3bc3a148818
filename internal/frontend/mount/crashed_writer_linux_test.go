package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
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

func TestExitingWriterCanBeKilled(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel() // This process opens no file of a mount.
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--write-back").path}
	writer := exec.Command("sh", "-c", `exec 3>&1 >>"$0"; echo >&3; read line; echo record`, f.onA("log"))
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	resume := f.pauseNodes(cluster.StorageNodes())
	_, err = io.WriteString(input, "\n")
	require.NoError(t, err)
	waitUntil(t, "the writer has released its memory", func() bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", writer.Process.Pid))
		return len(commandLine) == 0
	})
	require.NoError(t, writer.Process.Kill())
	result := make(chan error, 1)
	go func() { result <- writer.Wait() }()
	time.Sleep(2 * time.Second)
	hasExited := len(result) > 0
	resume()
	require.NoError(t, <-result) // The kill came after the exit status was set.
	knownbug.ExpectFailure(t, "doc3", func(t require.TestingT) { require.True(t, hasExited) })
}
