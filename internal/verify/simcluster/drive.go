package simcluster

import (
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/disk"
)

// GetDriveDirectory returns the data directory on a storage server's drive. Indices start at 0.
func GetDriveDirectory(index int) string {
	if index == 0 {
		return DataDirectory
	}
	return fmt.Sprint("/drive", index)
}

type driveFault struct {
	directory string
	err       error
}

// SetDriveError makes every operation on one drive of a storage server fail with err, unless that is nil.
// It replaces the previous call.
func (n *Node) SetDriveError(index int, err error) {
	n.driveFault.Store(&driveFault{GetDriveDirectory(index), err})
}

// EmptyDrive durably removes everything from a drive.
func (n *Node) EmptyDrive(index int) {
	require.NoError(n.cluster.t, n.Disk.RemoveAll(GetDriveDirectory(index)))
	require.NoError(n.cluster.t, disk.CreateDirectory(n.Disk, GetDriveDirectory(index)))
}

func (n *Node) injectDriveError(operation errorfs.Op) error {
	fault := n.driveFault.Load()
	if fault == nil || fault.err == nil || !strings.HasPrefix(operation.Path+"/", fault.directory+"/") {
		return nil
	}
	if operation.Kind != errorfs.OpRemove {
		delayFlushRetry(operation.Path)
	}
	return fault.err
}

// delayFlushRetry follows a failed operation on path. Pebble repeats a failed flush at once, which would stop
// the virtual clock.
func delayFlushRetry(path string) {
	if strings.HasSuffix(path, ".sst") {
		time.Sleep(time.Millisecond)
	}
}
