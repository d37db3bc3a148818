package disk_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/disk"
)

func TestInterruptedCallIsRepeated(t *testing.T) {
	results := []error{syscall.EINTR, syscall.EINTR, syscall.ENOSPC}
	require.ErrorIs(t, disk.RetryInterrupted(func() (err error) {
		err, results = results[0], results[1:]
		return err
	}), syscall.ENOSPC)
}
