package caller

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDescriptorInfoFollowsReusedDescriptor(t *testing.T) {
	processID := uint32(os.Getpid())
	files := make([]*os.File, 2)
	for index := range files {
		file, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(make([]byte, index+1))
		require.NoError(t, err)
		files[index] = file
	}
	require.Contains(t, readDescriptorInfo(processID, uint32(files[0].Fd())), "pos:\t1\n")
	require.NoError(t, unix.Dup3(int(files[1].Fd()), int(files[0].Fd()), unix.O_CLOEXEC))
	require.Contains(t, readDescriptorInfo(processID, uint32(files[0].Fd())), "pos:\t2\n")
}

func TestTraceFileOfExitedThreadIsReopened(t *testing.T) {
	child := exec.Command("sleep", "60")
	require.NoError(t, child.Start())
	descriptor, err := openProcFile(uint32(child.Process.Pid), "stat")
	require.NoError(t, child.Process.Kill())
	require.Error(t, child.Wait())
	require.NoError(t, err)

	addIdleTraceFile(traceFile{uint32(os.Getpid()), "stat", descriptor}) // This process stands for the next one with that ID.
	contents, ok := readTraceFile(uint32(os.Getpid()), "stat", make([]byte, 32))
	require.True(t, ok)
	require.Regexp(t, "^"+strconv.Itoa(os.Getpid())+" ", contents)
}
