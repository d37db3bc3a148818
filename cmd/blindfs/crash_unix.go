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
		_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}) // Lowering a limit cannot fail.
	}
	debug.SetTraceback("crash")
}
