//go:build unix

package cputime

import (
	"syscall"
	"time"
)

func readTotal() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // A failure leaves zeros.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
