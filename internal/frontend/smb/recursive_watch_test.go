package smb_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// waitForTreeChanges returns the status of a recursive watch. It closes the connection after 10 minutes without one.
func (l *laptop) waitForTreeChanges(directory *smbclient.File, filter winfs.ChangeFilter) error {
	defer time.AfterFunc(10*time.Minute, func() { _ = l.Close() }).Stop()
	_, err := directory.Call(message.ChangeNotify, message.ChangeNotifyRequest{
		StructureSize: 32, Flags: message.NotifyWatchTree, OutputBufferLength: 1 << 10, FileID: directory.ID, CompletionFilter: uint32(filter),
	})
	return err
}

// runWithWatchedTree passes alice's handle of /matter, which has /matter/drafts/old/brief and has been unchanged for a minute.
func runWithWatchedTree(t *testing.T, test func(t *testing.T, cluster *simcluster.Cluster, alice *laptop, directory *smbclient.File, other *vfs.Volume)) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		other := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		require.NoError(t, other.MkdirAll(t.Context(), "/matter/drafts/old", 0o755))
		require.NoError(t, other.WriteFile(t.Context(), "/matter/drafts/old/brief", []byte("text"), 0o644))
		time.Sleep(time.Minute)
		test(t, cluster, alice, alice.openFile("matter", winfs.ReadData, winfs.ShareAll), other)
	})
}

func TestRecursiveWatchReportsOtherClientsChange(t *testing.T) {
	const path = "/matter/drafts/old/brief"
	for name, test := range map[string]struct {
		filter winfs.ChangeFilter
		change func(*testing.T, *vfs.Volume) error
	}{
		"creation":   {winfs.ChangeFileName, func(t *testing.T, v *vfs.Volume) error { return v.WriteFile(t.Context(), path+"2", nil, 0o644) }},
		"rename":     {winfs.ChangeFileName, func(t *testing.T, v *vfs.Volume) error { return v.Rename(t.Context(), path, path+"2") }},
		"write":      {winfs.ChangeLastWrite, func(t *testing.T, v *vfs.Volume) error { return v.WriteFile(t.Context(), path, []byte("edit"), 0o644) }},
		"attributes": {winfs.ChangeAttributes, func(t *testing.T, v *vfs.Volume) error { return v.Chmod(t.Context(), path, 0o444) }},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWatchedTree(t, func(t *testing.T, _ *simcluster.Cluster, alice *laptop, directory *smbclient.File, other *vfs.Volume) {
				startTime, changed := time.Now(), make(chan error, 1)
				time.AfterFunc(changeDelay, func() { changed <- other.WriteFile(t.Context(), "/unwatched", nil, 0o644) })
				time.AfterFunc(time.Minute, func() { changed <- test.change(t, other) })
				require.Equal(t, ntstatus.NotifyEnumDir, alice.waitForTreeChanges(directory, test.filter))
				require.WithinRange(t, time.Now(), startTime.Add(time.Minute), startTime.Add(time.Minute+15*time.Second))
				require.NoError(t, <-changed)
				require.NoError(t, <-changed)
			})
		})
	}
}

func TestRecursiveWatchReportsChangeDuringItsFirstScan(t *testing.T) {
	runWithWatchedTree(t, func(t *testing.T, cluster *simcluster.Cluster, alice *laptop, directory *smbclient.File, other *vfs.Volume) {
		cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		removed := make(chan error, 1)
		time.AfterFunc(time.Millisecond, func() { removed <- other.Remove(t.Context(), "/matter/drafts/old/brief") })
		require.Equal(t, ntstatus.NotifyEnumDir, alice.waitForTreeChanges(directory, winfs.ChangeFileName))
		require.NoError(t, <-removed)
	})
}

func TestRecursiveWatchOfLargeTreeIsRefused(t *testing.T) {
	runWithWatchedTree(t, func(t *testing.T, _ *simcluster.Cluster, alice *laptop, directory *smbclient.File, other *vfs.Volume) {
		for index := range 500 {
			require.NoError(t, other.Mkdir(t.Context(), fmt.Sprint("/matter/", index), 0o755))
		}
		for range 2 {
			require.Equal(t, ntstatus.NotSupported, alice.waitForTreeChanges(directory, winfs.ChangeSize))
		}
	})
}

func TestRecursiveWatchOfVolumeListIsRefused(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, _, _ *laptop) {
		carol := serveShare(t, winfs.NewShareOfAllVolumes(dialWithoutTimeout(cluster, "carol").NewVolumeSet(nil)))
		require.Equal(t, ntstatus.NotSupported, carol.waitForTreeChanges(carol.openFile("", winfs.ReadData, winfs.ShareAll), winfs.ChangeFileName))
	})
}
