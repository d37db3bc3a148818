package backup_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The outage begins when the storage servers have puts whose windows are not mapped.
func TestRestoreContinuesAfterItsSessionEnds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		for index := range 40 {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(100_000)})
		}
		stream, restorer := f.writeBackup(), dialWithoutKeys(f.target, "restore")
		f.target.Net.SetHostFaults("restore", simnet.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
		go func() {
			for f.countPuts() < 30 && f.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			f.target.Net.Isolate("restore")
			time.Sleep(16 * time.Second)
			f.target.Net.Heal()
		}()
		_, err := backup.Restore(f.ctx, restorer, bytes.NewReader(stream))
		require.NoError(t, err)

		time.Sleep(time.Minute)
		restored, err := f.openRestored()
		require.NoError(t, err)
		f.requireEqualTrees(restored)
		require.EqualValues(t, 3*40*format.GetBlockCount(100_000)*format.SealedBlockSize, f.getStatus(f.target).StoredBytes)
	})
}
