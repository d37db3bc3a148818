package mirror_test

// Failbacks by two mirrors of one pair.

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// startSlowFailback starts a mirror whose link to the former primary needs 12 s for the backup of the volume "matter".
func (p *pair) startSlowFailback(options mirror.Options) *runningMirror {
	m := p.startMirror(p.west, p.east, options)
	p.east.Net.SetHostFaults(m.hosts[1], simnet.Faults{SharedBytesPerSecond: 1 << 20})
	return m
}

// runWithUnmirroredVolume promotes west, which lacks a volume of east. After test, the backup directory must have only its whole backup.
func runWithUnmirroredVolume(t *testing.T, test func(t *testing.T, p *pair, options mirror.Options)) {
	options := mirror.Options{BackupDirectory: t.TempDir()}
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		administrator := p.dial(p.east)
		require.NoError(t, administrator.CreateVolume(t.Context(), "matter"))
		require.NoError(t, p.openVolume(administrator, "matter").WriteFile(t.Context(), "/brief", make([]byte, 12<<20), 0o644))
		p.promote(p.west)
		test(t, p, options)
		require.Equal(t, wire.Site_STANDBY, p.getSite(p.east).Role)
		paths := listBackups(t, options.BackupDirectory)
		require.Len(t, paths, 1)
		require.NoError(t, p.extractBackup(p.west, paths[0], "/matter"))
	})
}

func TestTwoMirrorsFinishFailbackWithBackup(t *testing.T) {
	t.Parallel()
	runWithUnmirroredVolume(t, func(t *testing.T, p *pair, options mirror.Options) {
		first := p.startSlowFailback(options)
		time.Sleep(3 * time.Second)
		second := p.startSlowFailback(options)
		time.Sleep(time.Minute)
		require.NoError(t, second.stop())
		require.NoError(t, first.stop())
	})
}

func TestPausedMirrorDoesNotChangeBackupOfAnother(t *testing.T) {
	t.Parallel()
	runWithUnmirroredVolume(t, func(t *testing.T, p *pair, options mirror.Options) {
		first := p.startSlowFailback(options)
		var partial *os.File
		p.waitUntil("the backup has begun", func() bool {
			paths := listBackups(t, options.BackupDirectory)
			if len(paths) > 0 {
				partial, _ = os.OpenFile(paths[0], os.O_WRONLY, 0)
			}
			return partial != nil
		})
		defer partial.Close()
		p.east.Net.Pause(first.hosts[1])
		second := p.startMirror(p.west, p.east, options)
		p.waitUntilMirrored(p.east)
		_, err := partial.WriteAt(make([]byte, 4096), 1<<20) // A stopped process would only now write its buffer.
		require.NoError(t, err)
		p.east.Net.Resume(first.hosts[1])
		time.Sleep(time.Minute)
		require.NoError(t, first.stop())
		require.NoError(t, second.stop())
	})
}
