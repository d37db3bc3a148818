//go:build !race

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// getMappingFlags returns the VmFlags of the mapping that contains address.
func getMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if isInside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Fields(line)
		}
	}
	return nil
}

// It runs in a new process, whose heap has no free memory of other tests.
func TestLaterAllocationsMayUseHugePages(t *testing.T) {
	const childVariable = "BLINDFS_TEST_HUGE_PAGES"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	_, err := os.Stat("/sys/kernel/mm/transparent_hugepage")
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	enableHugePages(1 << 55) // No kernel maps this much, and the process must survive.
	enableHugePages(128 << 20)
	object := make([]byte, 32<<20)
	flags := strings.Join(getMappingFlags(t, uintptr(unsafe.Pointer(&object[len(object)-1]))), " ")
	require.Equal(t, err == nil && string(mode) != "2\n", strings.Contains(flags, " hg"), flags)
	runtime.KeepAlive(object)
}
