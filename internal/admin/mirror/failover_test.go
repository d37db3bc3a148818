package mirror_test

import (
	"bytes"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestPromotionKeepsFilesSnapshotsAndMembers(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		volume := p.openVolume(administrator, simcluster.VolumeName)
		w := newWorkload(volume, 1)
		w.runChanges(t, 40)
		require.NoError(t, volume.CreateSnapshot(ctx, "before"))
		w.runChanges(t, 20)
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		_, alice := p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		for _, name := range []string{"deleted", "after"} {
			w.runChanges(t, 20)
			require.NoError(t, volume.CreateSnapshot(ctx, name))
		}
		require.NoError(t, administrator.CreateVolume(ctx, "later"))
		require.NoError(t, p.openVolume(administrator, "later").WriteFile(ctx, "/file", []byte("later"), 0o644))
		p.waitUntilMirrored(p.west)
		require.NoError(t, volume.DeleteSnapshot(ctx, "deleted"))
		w.runChanges(t, 20)
		p.waitUntilMirrored(p.west)
		expected, before, after := readTree(t, volume), readSnapshot(t, volume, "before"), readSnapshot(t, volume, "after")
		require.Equal(t, []string{"before", "after"}, listSnapshotNames(t, volume), "the mirror's snapshots are hidden")

		_, err := p.redial(p.west, alice)
		require.ErrorContains(t, err, "is a standby")
		require.ErrorContains(t, p.dial(p.west).CreateVolume(ctx, "refused"), "is a standby")
		p.east.CrashAll()
		_, err = mirror.Promote(ctx, p.dialOperator(p.west))
		require.NoError(t, err)
		device, err := p.redial(p.west, alice)
		require.NoError(t, err)
		_, err = device.OpenVolume(ctx, simcluster.VolumeName)
		require.ErrorIs(t, err, errcode.PermissionDenied, "the members are not confirmed")
		p.confirm(p.west, "")

		promoted := p.openVolume(device, simcluster.VolumeName)
		require.Equal(t, expected, readTree(t, promoted))
		require.Equal(t, []string{"before", "after"}, listSnapshotNames(t, promoted))
		require.Equal(t, before, readSnapshot(t, promoted, "before"))
		require.Equal(t, after, readSnapshot(t, promoted, "after"))
		require.Len(t, readTree(t, p.openVolume(p.dial(p.west), "later")), 1)
		newWorkload(promoted, 2).runChanges(t, 40)
		p.checkBlocks(p.west)
	})
}

func TestPromotionRollsBackUnfinishedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runPair(t, 2, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/large", bytes.Repeat([]byte{1}, 4<<20), 0o644))
		w := newWorkload(volume, 2)
		w.runChanges(t, 40)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		expected := readTree(t, volume)
		w.runChanges(t, 40)
		file, err := volume.OpenFile(ctx, "/large", os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{2}, 5<<20), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		p.startMirror(p.east, p.west, mirror.Options{BytesPerSecond: 100 << 10})
		time.Sleep(25 * time.Second)

		volumes := p.promote(p.west)
		require.NotEmpty(t, volumes[0].Pending, "the bandwidth limit has kept the round from ending")
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.west)))
		p.checkBlocks(p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)), "the release of the checkpoint deletes no live block")
	})
}

func TestFailbackKeepsUnmirroredChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runPair(t, 3, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		w := newWorkload(volume, 3)
		w.runChanges(t, 60)
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		w.runChanges(t, 20)
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		w.runChanges(t, 30)
		unmirrored, monday := readTree(t, volume), readSnapshot(t, volume, "monday")
		p.east.CrashAll()
		p.promote(p.west)
		promoted := p.openDefault(p.west)
		newWorkload(promoted, 4).runChanges(t, 30)
		require.NoError(t, promoted.CreateSnapshot(ctx, "monday"))

		startAll(p.east)
		require.ErrorContains(t, volume.WriteFile(ctx, "/refused", nil, 0o644), "is fenced")
		time.Sleep(time.Minute) // The files that it has unlinked go to its trash.
		p.startMirror(p.west, p.east, mirror.Options{})
		p.waitUntilMirrored(p.east)
		newWorkload(promoted, 5).runChanges(t, 10)
		expected, laterMonday := readTree(t, promoted), readSnapshot(t, promoted, "monday")
		p.switchSites(p.west, p.east)
		require.ErrorContains(t, promoted.WriteFile(ctx, "/refused", nil, 0o644), "is fenced")

		restored := p.openDefault(p.east)
		p.checkBlocks(p.east)
		require.Equal(t, expected, readTree(t, restored))
		require.Equal(t, unmirrored, readSnapshot(t, restored, "unmirrored-1"))
		require.Equal(t, monday, readSnapshot(t, restored, "unmirrored-1-monday"))
		require.Equal(t, laterMonday, readSnapshot(t, restored, "monday"))
		for _, name := range listSnapshotNames(t, restored) {
			require.NoError(t, restored.DeleteSnapshot(ctx, name))
		}
		newWorkload(restored, 6).runChanges(t, 30)
		expected = readTree(t, restored)
		p.checkBlocks(p.east)
		p.switchSites(p.east, p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		p.checkBlocks(p.west)
	})
}

func TestSwitchLosesNoAcknowledgedWrite(t *testing.T) {
	runPair(t, 4, func(t *testing.T, p *pair) {
		file, err := p.openDefault(p.east).Create(t.Context(), "/log")
		require.NoError(t, err)
		m, sizes := p.startMirror(p.east, p.west, mirror.Options{}), make(chan int)
		go func() {
			size := 0
			for ; ; size++ {
				if _, err := file.Append([]byte{1}); err != nil {
					break
				}
				time.Sleep(20 * time.Millisecond)
			}
			sizes <- size
		}()
		time.Sleep(3 * time.Second)
		p.switchSites(p.east, p.west)
		size := <-sizes
		data, err := p.openDefault(p.west).ReadFile(t.Context(), "/log")
		require.NoError(t, err)
		require.Contains(t, []int{size, size + 1}, len(data))
		<-m.done
		require.ErrorIs(t, m.stop(), mirror.ErrPromoted)
	})
}

// TestStandbyIsOneInstantThroughCrashes crashes the mirror, the link and servers of both clusters while a volume changes.
func TestStandbyIsOneInstantThroughCrashes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(*seedCount) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			runPair(t, seed, func(t *testing.T, p *pair) { checkCrashes(t, p, seed) })
		})
	}
}

type recordedState struct {
	// The volume had the tree from before start until after end.
	start, end time.Time
	tree       map[string]string
}

func checkCrashes(t *testing.T, p *pair, seed uint64) {
	primary, standby := p.east, p.west
	for pass := range uint64(2) {
		volume := p.openDefault(primary)
		w, options := newWorkload(volume, seed+pass<<32), mirror.Options{BytesPerSecond: 50 << 10}
		w.runChanges(t, 20)
		states := []recordedState{{tree: readTree(t, volume)}}
		m := p.startMirror(primary, standby, options)
		p.waitUntilMirrored(standby)
		for range 60 {
			start := time.Now()
			w.runChanges(t, 1)
			states[len(states)-1].end = time.Now()
			states = append(states, recordedState{start: start, tree: readTree(t, volume)})
			time.Sleep(time.Duration(w.random.IntN(400)) * time.Millisecond)
			switch w.random.IntN(30) {
			case 0:
				p.killMirror(m)
				m = p.startMirror(primary, standby, options)
				time.Sleep(time.Duration(w.random.IntN(20)) * time.Second)
			case 1:
				p.east.Net.Partition(m.hosts, listHosts([]*simcluster.Cluster{primary, standby}[w.random.IntN(2)]))
				time.Sleep(time.Duration(w.random.IntN(40)) * time.Second)
				p.east.Net.Heal()
			case 2:
				standby.CrashAll()
				startAll(standby)
			case 3, 4:
				nodes := append(primary.GetNodes(), standby.GetNodes()...)
				node := nodes[w.random.IntN(len(nodes))]
				node.Crash()
				node.Start()
			}
		}
		states[len(states)-1].end = time.Now().Add(time.Hour)
		primary.CrashAll()
		instant := time.Unix(0, p.promote(standby)[0].InstantNs)
		_ = m.stop()
		p.checkBlocks(standby)
		var allowed []map[string]string
		for _, state := range states {
			if !instant.Before(state.start) && !instant.After(state.end) {
				allowed = append(allowed, state.tree)
			}
		}
		require.Contains(t, allowed, readTree(t, p.openDefault(standby)), "pass %d, instant %v", pass, instant)
		startAll(primary)
		primary, standby = standby, primary
	}
}

var seedCount = flag.Int("seeds", 4, "the number of seeds of the crash test")
