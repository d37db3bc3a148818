package mount

// Ordinary programs get wrong results from a mount that may trace none of them, so that needs Options.AllowUntraced
// (journal/bugs/known11-untraced-callers.md).

import (
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	opcodeOpen    = 14
	opcodeCreate  = 35
	opcodeTmpfile = 51
	// yamaNoAttach is the kernel.yama.ptrace_scope that also applies to CAP_SYS_PTRACE.
	yamaNoAttach = 3
)

// traceEnvironment decides which callers a process may trace.
type traceEnvironment struct {
	yamaScope     int
	hasCapability bool
	// hasCapableRootParent is set if the process is root's, and its parent has CAP_SYS_PTRACE.
	hasCapableRootParent bool
}

// CheckTraceRight fails if a mount by this process may not trace ordinary callers, unless options.AllowUntraced is set.
func CheckTraceRight(options Options) error {
	text, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope") // Without Yama it is missing.
	yamaScope, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	hasCapableRootParent := os.Geteuid() == 0 && readStatusField(uint32(os.Getppid()), "CapPrm", 16)&(1<<unix.CAP_SYS_PTRACE) != 0
	return traceEnvironment{yamaScope, hasTraceCapability(), hasCapableRootParent}.checkOptions(options)
}

func (e traceEnvironment) checkOptions(options Options) error {
	var cause string
	remedy := "start the unit blindfs-mount@USER, which has that capability, or pass"
	switch {
	case options.AllowUntraced:
	case e.yamaScope >= yamaNoAttach:
		cause, remedy = "kernel.yama.ptrace_scope is 3, which also applies to the unit blindfs-mount@USER", "pass"
	case e.hasCapability:
	case e.yamaScope > 0:
		cause = "kernel.yama.ptrace_scope is not 0 and it lacks CAP_SYS_PTRACE"
	case options.AllowOther:
		cause = "--allow-other admits other users and it lacks CAP_SYS_PTRACE"
	case e.hasCapableRootParent:
		cause = "it lacks the CAP_SYS_PTRACE of root's other processes"
	}
	if cause == "" {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "the mount may not trace its callers, because %s; %s --allow-untraced to accept that "+
		"calls above 1 MiB are not atomic and that a write can fail with EINTR after another client has changed the file's size", cause, remedy)
}

// checkAnonymousCaller refuses a request of a thread outside the mount's PID namespace.
func (f *fileSystem) checkAnonymousCaller(header *fuse.InHeader) error {
	if header.Pid != 0 || f.options.AllowUntraced {
		return nil
	}
	f.anonymousWarning.Do(func() {
		f.logger.Warn("callers outside the mount's PID namespace cannot be traced, and get EPERM for files unless the mount has --allow-untraced")
	})
	return errnoError(syscall.EPERM)
}
