package caller

// A request has its caller's ID in the mount's PID namespace. If /proc is that of an outer namespace, it shows another thread
// under that ID, so the mount treats every caller as anonymous.

import (
	"os"
	"regexp"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	opcodeSetLock     = 32
	opcodeSetLockWait = 33
)

// HasForeignProc reads NSpid, which has an ID for each PID namespace from that of /proc to that of the process.
var HasForeignProc = sync.OnceValue(func() bool {
	status, _ := os.ReadFile("/proc/self/status") // Without /proc/self, Mount fails.
	return regexp.MustCompile(`\nNSpid:\t\d+\t`).Match(status)
})

// ClearCallerID makes a request look like one from outside the mount's PID namespace. Probes are known by their IDs, and keep them.
func ClearCallerID(request []byte) {
	header := (*fuse.InHeader)(unsafe.Pointer(&request[0]))
	if unix.Tgkill(os.Getpid(), int(header.Pid), 0) == nil {
		return
	}
	header.Pid = 0
	if header.Opcode == opcodeSetLock || header.Opcode == opcodeSetLockWait {
		(*fuse.LkIn)(unsafe.Pointer(&request[0])).Lk.Pid = 0
	}
}
