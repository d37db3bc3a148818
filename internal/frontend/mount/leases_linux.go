package mount

import (
	"cmp"
	"context"
	"log/slog"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// isEnabled resolves LeasesAuto. A machine counts as virtual unless systemd finds that it is not.
func (mode LeaseMode) isEnabled(ctx context.Context, logger *slog.Logger) bool {
	if mode == LeasesOn || mode == LeasesOff {
		return mode == LeasesOn
	}
	var output []byte
	_ = runWithoutAmbientCapabilities(func() (err error) { // Its status is 1 for "none".
		output, err = exec.CommandContext(ctx, "systemd-detect-virt", "--vm").Output()
		return err
	})
	hypervisor := cmp.Or(strings.TrimSpace(string(output)), "unknown")
	if hypervisor != "none" {
		logger.Info("read leases are off, because this machine may be virtual; see --leases", "hypervisor", hypervisor)
	}
	return hypervisor == "none"
}

// readBootClock implements readlease.Clock.
func readBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // Linux has had this clock since 2.6.39.
	}
	return time.Duration(now.Nano())
}
