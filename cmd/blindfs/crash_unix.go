//go:build unix

package main

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// abortOnCrash makes a panic or a fatal runtime error end the process with SIGABRT. The runtime would exit with 2,
// which is exitUsage, and which the units do not restart. A core dump would hold keys, so GOTRACEBACK must ask for one.
func abortOnCrash() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		// Linux pipes a dump to a crash handler under any limit but 1. This fails only if the hard limit is 0.
		_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{Cur: 1, Max: 1})
	}
	debug.SetTraceback("crash")
}
