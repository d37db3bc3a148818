// Package eintr repeats the system calls that package os does not make. CIFS, FUSE and tmpfs return EINTR for any signal,
// and the Go runtime sends itself many.
package eintr

import (
	"errors"
	"syscall"
)

// RetryCall repeats call while it fails with EINTR.
func RetryCall(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// RetryQuery is RetryCall for a call with a result.
func RetryQuery[Result any](call func() (Result, error)) (result Result, err error) {
	err = RetryCall(func() error { result, err = call(); return err })
	return result, err
}
