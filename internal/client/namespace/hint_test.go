package namespace_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual and only the laptop's link has a delay, so elapsed time counts round trips.
func TestNamespaceChangesTakeOneRoundTrip(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const roundTrip = 30 * time.Millisecond
		cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		laptop, ctx := cluster.OpenVolume("laptop"), t.Context()
		laptop.EnableSpareFiles()
		for range 10 {
			clienttest.CreateFile(t, laptop, nil)
		}
		time.Sleep(time.Minute)

		start := time.Now()
		info, err := laptop.Create(ctx, format.RootID, "old", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		require.WithinRange(t, info.ModifyTime, start, time.Now(), "the file has the time of its spare contents")
		_, err = laptop.SetAttributes(ctx, info.ID, namespace.AttributeChange{Mode: new(fs.FileMode(0o600))})
		require.NoError(t, err)
		_, err = laptop.Lookup(ctx, format.RootID, "old")
		require.NoError(t, err)
		require.NoError(t, laptop.Rename(ctx, format.RootID, "old", format.RootID, "new", 0))
		require.Equal(t, 4*roundTrip, time.Since(start).Round(roundTrip))
	})
}

func TestSmallFileIsReadIntoLargeBufferInOneRoundTrip(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const roundTrip = 30 * time.Millisecond
		expected, buffer := clienttest.NewRandomBytes(1, 10000), make([]byte, 1<<20)
		file := clienttest.CreateFile(t, cluster.OpenVolume("nearby"), expected)
		cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		laptop := cluster.OpenVolume("laptop")
		_, err := laptop.StatContent(t.Context(), file)
		require.NoError(t, err)

		start := time.Now()
		byteCount, err := laptop.ReadAt(t.Context(), file, buffer, 0)
		require.NoError(t, err)
		require.Equal(t, expected, buffer[:byteCount])
		byteCount, err = laptop.ReadAt(t.Context(), file, buffer, int64(byteCount))
		require.NoError(t, err)
		require.Zero(t, byteCount)
		require.Equal(t, 2*roundTrip, time.Since(start).Round(roundTrip))
	})
}

func TestStaleHintsChangeNoResult(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		a, b, ctx := cluster.OpenVolume("a"), cluster.OpenVolume("b"), t.Context()
		first, err := b.Create(ctx, format.RootID, "name", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		_, err = a.Lookup(ctx, format.RootID, "name")
		require.NoError(t, err)

		_, err = b.SetAttributes(ctx, first.ID, namespace.AttributeChange{UID: new(uint32(7))})
		require.NoError(t, err)
		info, err := a.SetAttributes(ctx, first.ID, namespace.AttributeChange{GID: new(uint32(8))})
		require.NoError(t, err)
		require.Equal(t, [2]uint32{7, 8}, [2]uint32{info.UID, info.GID})

		second := clienttest.CreateFile(t, b, nil)
		_, err = b.Link(ctx, second, format.RootID, "name", true)
		require.NoError(t, err)
		require.NoError(t, a.Rename(ctx, format.RootID, "name", format.RootID, "renamed", 0))
		info, err = b.Lookup(ctx, format.RootID, "renamed")
		require.NoError(t, err)
		require.Equal(t, second, info.ID)
	})
}

// The shards have deleted the spare contents of an expired session.
func TestTrapSpareFileOfExpiredSession(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		volume.EnableSpareFiles()
		clienttest.CreateFile(t, volume, nil)
		time.Sleep(time.Second)
		cluster.Net.Isolate("client")
		time.Sleep(2 * time.Minute)
		cluster.Net.Heal()
		time.Sleep(10 * time.Second)
		require.Empty(t, clienttest.ReadFile(t, volume, clienttest.CreateFile(t, volume, nil)))
	})
}
