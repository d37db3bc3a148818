package fragment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A standby puts a write ID again that it may still store as garbage. Only the operation keeps a replayed deletion from erasing it.
func TestOperationOfRepeatedPutSurvivesCrash(t *testing.T) {
	disk, r := vfs.NewCrashableMem(), newRange(1, 0, 3)
	s := openStore(t, disk)
	mustPut(t, s, r)
	mustApply(t, s, Confirm, r)
	require.NoError(t, s.Checkpoint())
	operation, result := Operation{Session: 9, Sequence: 1}, make(chan error, 1)
	s.Put(r, operation, generateBlocks(r), false, func(err error) { result <- err })
	require.NoError(t, <-result)

	s = openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	info, err := s.GetInfo(r.Key())
	require.NoError(t, err)
	require.Equal(t, operation, info.Operation)
	require.Equal(t, r.Blocks(), info.Unconfirmed)
	requireReadable(t, s, r)
}
