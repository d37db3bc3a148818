package caller

import (
	"cmp"
	"os"
	"strconv"
	"strings"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// yamaNoAttach is the kernel.yama.ptrace_scope that also applies to CAP_SYS_PTRACE.
const yamaNoAttach = 3

// traceEnvironment decides which callers a process may trace.
type traceEnvironment struct {
	yamaScope     int
	hasCapability bool
	// overridesFileModes is set if the process can open /proc/PID/syscall of another user, whose mode is 0400.
	overridesFileModes bool
	// hasCapableRootParent is set if the process is root's, and its parent has CAP_SYS_PTRACE.
	hasCapableRootParent bool
	// isCapabilityBounded is set if the bounding set lacks CAP_SYS_PTRACE, so that sudo cannot grant it.
	isCapabilityBounded bool
}

// CheckTraceRight fails if a mount by this process may not trace ordinary callers. Its error has the command that
// repeats this process with the right to.
func CheckTraceRight(allowsOtherUsers bool) error {
	text, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope") // Without Yama it is missing.
	yamaScope, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	hasCapableRootParent := os.Geteuid() == 0 && ReadStatusField(uint32(os.Getppid()), "CapPrm", 16)&(1<<unix.CAP_SYS_PTRACE) != 0
	boundingBit, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_PTRACE, 0, 0, 0)
	overridesFileModes := hasCapability(unix.CAP_DAC_READ_SEARCH) || hasCapability(unix.CAP_DAC_OVERRIDE)
	return traceEnvironment{yamaScope, hasCapability(unix.CAP_SYS_PTRACE), overridesFileModes, hasCapableRootParent, boundingBit == 0}.checkOptions(allowsOtherUsers)
}

func (e traceEnvironment) checkOptions(allowsOtherUsers bool) error {
	var cause string
	remedy := "mount with: " + buildCapableCommand()
	switch {
	case e.yamaScope >= yamaNoAttach:
		cause, remedy = "kernel.yama.ptrace_scope is 3", "set it to 2 or less in /etc/sysctl.d, and reboot"
	case allowsOtherUsers && !e.overridesFileModes:
		return errcode.New(errcode.InvalidArgument, "the mount may not trace its callers, because --allow-other admits other users, "+
			"whose system calls only root can read; mount as root, or once for each user")
	case e.hasCapability:
		return nil
	case e.yamaScope > 0:
		cause = "kernel.yama.ptrace_scope is not 0 and it lacks CAP_SYS_PTRACE"
	case allowsOtherUsers:
		cause = "--allow-other admits other users and it lacks CAP_SYS_PTRACE"
	case e.hasCapableRootParent:
		cause = "it lacks the CAP_SYS_PTRACE of root's other processes"
	default:
		return nil
	}
	if e.isCapabilityBounded && e.yamaScope < yamaNoAttach {
		remedy = "add that capability to its bounding set, as docker run --cap-add SYS_PTRACE does"
	}
	return errcode.New(errcode.InvalidArgument, "the mount may not trace its callers, because %s; %s", cause, remedy)
}

// buildCapableCommand returns a shell command that repeats this process as the same user, with CAP_SYS_PTRACE.
func buildCapableCommand() string {
	executable, _ := os.Executable() // sudo has its own PATH.
	return shellescape.QuoteCommand(append([]string{
		"sudo", "--preserve-env=HOME,XDG_CONFIG_HOME,BLINDFS_CONFIG,BLINDFS_PASSPHRASE_FILE",
		"setpriv", "--reuid=" + strconv.Itoa(os.Getuid()), "--regid=" + strconv.Itoa(os.Getgid()), "--init-groups",
		"--inh-caps=+sys_ptrace", "--ambient-caps=+sys_ptrace", cmp.Or(executable, os.Args[0]),
	}, os.Args[1:]...))
}

// hasCapability reports whether this process has a capability below 32.
func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}
