//go:build !unix

package devcluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// No process is ever started here, so these are never sent.
const (
	signalKill      = syscall.SIGKILL
	signalTerminate = signalKill
	signalPause     = signalKill
	signalResume    = signalKill
)

func getProcessAttributes(bool) *syscall.SysProcAttr { return nil }

func openLocked(string) (*os.File, error) {
	return nil, fmt.Errorf("%w: a local cluster needs a Unix system, not %s", errors.ErrUnsupported, runtime.GOOS)
}
