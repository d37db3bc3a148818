//go:build !linux

package chaos

import (
	"context"
	"errors"
	"os/exec"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
)

var errNeedsLinux = errors.New("a mount needs Linux")

func checkFUSE() error                               { return errNeedsLinux }
func isMounted(string) bool                          { return false }
func detachMount(string) error                       { return errNeedsLinux }
func (*worker) runMountClient(context.Context) error { return errNeedsLinux }

func startDaemon(command *exec.Cmd, _ bool) (*devcluster.Process, error) {
	return devcluster.StartProcess(command)
}
