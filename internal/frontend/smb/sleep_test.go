package smb_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestSleeperLosesLockAfterOtherLaptopsWrite(t *testing.T) {
	t.Parallel()
	for _, level := range []uint32{0, format.FeatureLevel3} {
		simcluster.Run(t, simcluster.Options{FeatureLevel: level}, func(t *testing.T, cluster *simcluster.Cluster) {
			time.Sleep(10 * time.Second) // The cluster reaches its feature level.
			alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
			holder, writer := alice.openFile("ledger", readWrite, winfs.ShareAll), bob.openFile("ledger", readWrite, winfs.ShareAll)
			require.NoError(t, holder.Lock(0, 5, tryExclusive))
			cluster.Net.Isolate("alice")
			time.Sleep(time.Minute)
			require.NoError(t, writer.Write(0, []byte("bob")))
			cluster.Net.Heal()
			require.Equal(t, ntstatus.FileInvalid, holder.Write(0, []byte("alice")))
			require.Equal(t, "bob", readAll(t, writer))
		})
	}
}

func TestOpenFileOutlastsSleepAfterUseOfManyVolumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		session := dialWithoutTimeout(cluster, "alice")
		alice, other := serveShare(t, winfs.NewShareOfAllVolumes(session.NewVolumeSet(nil))), openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		document := alice.openFile(`default\brief`, readWrite, winfs.ShareAll)
		var closes []func() error
		for index := range 40 {
			require.NoError(t, session.CreateVolume(t.Context(), fmt.Sprint("matter", index)))
			closes = append(closes, alice.openFile(fmt.Sprint("matter", index, `\memo`), readWrite, winfs.ShareAll).Close)
			time.Sleep(2 * time.Second)
		}
		for index := range 9 {
			require.NoError(t, closes[len(closes)-1-index]())
		}
		cluster.Net.Isolate("alice")
		time.Sleep(30 * time.Second)
		require.NoError(t, other.Remove(t.Context(), "/brief"))
		require.NoError(t, other.EmptyTrash(t.Context()))
		time.Sleep(time.Minute)
		cluster.Net.Heal()
		require.NoError(t, document.Write(0, []byte("text")))
		require.Equal(t, "text", readAll(t, document))
	})
}
