package backup_test

import (
	"fmt"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// During each pass of the backup, names of the previous key epoch are removed and added again.
func TestBackupHoldsNoNameTwice(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const nameCount = 130 // Three pages.
	runFixture(t, func(t *testing.T, f *fixture) {
		directory := namespace.NewInode{Mode: fs.ModeDir}
		for index := range nameCount {
			f.create(format.RootID, fmt.Sprint(index), directory)
		}
		require.NoError(t, f.member.RotateKey(f.ctx, volumeName))
		f.source.Net.SetHostFaults("backup", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		done := make(chan struct{})
		var writer sync.WaitGroup
		writer.Go(func() {
			for step := 0; ; step++ {
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
				}
				name := fmt.Sprint(step % nameCount)
				assert.NoError(t, f.RemoveDirectory(f.ctx, format.RootID, name))
				f.create(format.RootID, name, directory)
				if step%nameCount == nameCount-1 {
					assert.NoError(t, f.member.RotateKey(f.ctx, volumeName))
				}
			}
		})
		stream := f.writeBackup()
		close(done)
		writer.Wait()

		entries, _, err := f.restore(stream).ReadDirectory(f.ctx, format.RootID, nil)
		require.NoError(t, err)
		require.Greater(t, len(entries), nameCount/2)
		isListed := map[string]bool{}
		for _, entry := range entries {
			require.False(t, isListed[entry.Name], "the backup has name %q twice", entry.Name)
			isListed[entry.Name] = true
		}
	})
}
