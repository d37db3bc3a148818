package main

import (
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func emptyStorageServers(cluster *simcluster.Cluster) {
	time.Sleep(time.Second) // A third copy that is still in a client's send queue would reach the restarted server.
	for _, node := range cluster.Storage {
		node.Crash()
		node.Disk = vfs.NewCrashableMem()
	}
	for _, node := range cluster.Storage {
		node.Start()
	}
	time.Sleep(10 * time.Second)
}

// runResumedFsck runs a check that was interrupted in the directory /current, which change has then affected.
func runResumedFsck(t *testing.T, change func(*testing.T, *simcluster.Cluster), expectedPaths []string) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &connection{Client: cluster.Dial("administrator", nil), config: cluster.NewClientConfig("checker")}
		volume := cluster.OpenVolume("writer")
		stored, err := c.FetchVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		directory, err := volume.Create(t.Context(), format.RootID, "current", namespace.NewInode{Mode: fs.ModeDir})
		require.NoError(t, err)
		_, err = volume.Create(t.Context(), directory.ID, "ledger", namespace.NewInode{Data: []byte("old")})
		require.NoError(t, err)
		emptyStorageServers(cluster)
		state := &keyed.State{}
		require.NoError(t, c.describeForFsck().Check(t.Context(), state, ""))
		require.Equal(t, []string{"default:/current/ledger"}, state.DamagedFiles)
		state.FoundPaths, state.PendingPages = nil, []keyed.DirectoryPage{{Volume: stored.Id, Directory: directory.ID, Path: "default:/current"}}
		change(t, cluster)
		require.NoError(t, c.describeForFsck().Check(t.Context(), state, ""))
		require.Equal(t, expectedPaths, state.DamagedFiles)
	})
}

func TestFsckFollowsRenamedDirectory(t *testing.T) {
	runResumedFsck(t, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("renamer")
		require.NoError(t, volume.Rename(t.Context(), format.RootID, "current", format.RootID, "archive", 0))
		directory, err := volume.Create(t.Context(), format.RootID, "current", namespace.NewInode{Mode: fs.ModeDir})
		require.NoError(t, err)
		_, err = volume.Create(t.Context(), directory.ID, "ledger", namespace.NewInode{Data: []byte("new")})
		require.NoError(t, err)
	}, []string{"default:/archive/ledger"})
}

func TestFsckIgnoresVolumeThatIsDeletedMeanwhile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for delay := time.Millisecond; delay < 100*time.Millisecond; delay *= 3 {
		checkDeletionDuringFsck[*wire.ListVolumesRequest](t, delay)
		checkDeletionDuringFsck[*wire.GetVolumeRequest](t, delay)
		checkDeletionDuringFsck[*wire.ListSnapshotsRequest](t, delay)
		checkDeletionDuringFsck[*wire.ListDirectoryRequest](t, delay)
	}
}

// checkDeletionDuringFsck deletes the volume at the first Request of a check whose link has the given delay.
func checkDeletionDuringFsck[Request rpc.Message](t *testing.T, delay time.Duration) {
	var onListing atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isListing := request.(Request); isListing {
			if action := onListing.Swap(nil); action != nil {
				go (*action)()
			}
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, parent := cluster.OpenVolume("writer"), format.RootID
		for range 40 {
			directory, err := volume.Create(t.Context(), parent, "directory", namespace.NewInode{Mode: fs.ModeDir})
			require.NoError(t, err)
			_, err = volume.Create(t.Context(), parent, "file", namespace.NewInode{Data: []byte("contents")})
			require.NoError(t, err)
			parent = directory.ID
		}
		administrator := cluster.Dial("administrator", nil)
		deleteVolume := func() {
			assert.NoError(t, administrator.DeleteVolume(t.Context(), simcluster.VolumeName))
			assert.NoError(t, administrator.PurgeVolume(t.Context(), simcluster.VolumeName))
		}
		onListing.Store(&deleteVolume)
		cluster.Net.SetHostFaults("checker", simnet.Faults{MinDelay: delay, MaxDelay: delay})
		c, state := &connection{Client: cluster.Dial("checker", nil), config: cluster.NewClientConfig("pool")}, &keyed.State{}
		require.NoError(t, c.describeForFsck().Check(t.Context(), state, ""))
		require.NoError(t, state.NewReport(true).GetError())
		require.Nil(t, onListing.Load())
		time.Sleep(10 * time.Second) // The deletion returns.
	})
}

// The lost blocks of a removed file or a deleted volume keep the cluster unhealthy too.
func TestFsckNamesEachOwnerOfLostBlocks(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		host := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		for _, line := range []string{
			"put - /report", "snapshot create before", "rm /report", "snapshot create after",
			"volume create old", "put - old:/file", "snapshot create kept --volume old", "volume delete old --yes",
		} {
			_, err := host.runCommand(t.Context(), line)
			require.NoError(t, err, line)
		}
		time.Sleep(time.Minute)
		emptyStorageServers(cluster)
		output, err := host.runCommand(t.Context(), "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Contains(t, output, "damaged snapshot: default:@before\n")
		require.Contains(t, output, "damaged snapshot: default:@after (only in a file without a name")
		require.Contains(t, output, "damaged deleted volume: old\n")
	})
}

func TestSpareFilesOfRetiredKeyAreDeleted(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, mount := t.Context(), cluster.Dial("administrator", nil), cluster.OpenVolume("mount")
		mount.EnableSpareFiles()
		for range 4 {
			_, handle, err := mount.CreateUnlinked(ctx, namespace.NewInode{})
			require.NoError(t, err)
			handle.Close()
			time.Sleep(time.Second)
			require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		}
		time.Sleep(3 * time.Minute)
		state := &keyed.State{}
		require.NoError(t, (&connection{Client: administrator, config: cluster.NewClientConfig("fsck")}).describeForFsck().Check(ctx, state, ""))
		require.Zero(t, state.Blocks.Report.BlockCount)
	})
}

// A mount keeps files without a name: those that are open, and spare contents for its next creations.
func TestFilesWithoutNameDoNotHideLostBlocks(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		host, mount := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}, cluster.OpenVolume("mount")
		mount.EnableSpareFiles()
		_, handle, err := mount.CreateUnlinked(t.Context(), namespace.NewInode{})
		require.NoError(t, err)
		time.Sleep(time.Second)
		emptyStorageServers(cluster)
		output, err := host.runCommand(t.Context(), "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		assert.Contains(t, output, "5 damaged files have no name")
		handle.Close()
		time.Sleep(2 * time.Minute)
		_, err = mount.Create(t.Context(), format.RootID, "new", namespace.NewInode{})
		require.NoError(t, err)
		output, err = host.runCommand(t.Context(), "fsck")
		require.NoError(t, err, output)
	})
}

// runWithUnreachableMount loses the blocks of a removed file that a mount has open, and runs test 10 minutes after that mount's
// last message. The servers cannot tell whether it has ended or is suspended.
func runWithUnreachableMount(t *testing.T, test func(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, readFile func() error)) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		member, _ := cluster.AddMember(administrator, simcluster.VolumeName, "mount", wire.Role_WRITER)
		mount, err := member.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		clienttest.DisableTrash(t, cluster.OpenVolume("owner"))
		defer mount.EnableSessionRecovery()()
		file := clienttest.CreateFile(t, mount, make([]byte, 1<<20)) // The mount does not cache all of it.
		handle := mount.Open(file)
		defer handle.Close()
		time.Sleep(5 * time.Second) // The client registers the open file.
		entries, _, err := mount.ReadDirectory(ctx, format.RootID, nil)
		require.NoError(t, err)
		require.NoError(t, mount.Unlink(ctx, format.RootID, entries[0].Name))
		cluster.Net.Partition([]string{"mount"}, []string{cluster.Meta[0].Name})
		emptyStorageServers(cluster)
		time.Sleep(10 * time.Minute)
		test(t, cluster, administrator, func() error {
			_, err := mount.ReadAt(ctx, file, make([]byte, 1<<20), 0)
			return err
		})
	})
}

func TestDamagedFileOfSuspendedMountIsReported(t *testing.T) {
	runWithUnreachableMount(t, func(t *testing.T, cluster *simcluster.Cluster, _ *client.Client, readFile func() error) {
		host := simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}
		_, err := host.runCommand(t.Context(), "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		cluster.Net.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(t, readFile(), errcode.DataMissing)
	})
}

func TestDamagedFileOfCrashedMountIsDeleted(t *testing.T) {
	runWithUnreachableMount(t, func(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, _ func() error) {
		ctx, host := t.Context(), simulatedHost{cluster: cluster, name: "operator", directory: t.TempDir()}
		output, err := host.runCommand(ctx, "fsck")
		knownbug.ExpectFailure(t, "maint2", func(t require.TestingT) { require.NoError(t, err, output) })
		require.Contains(t, output, "1 damaged files have no name")

		cluster.AddMember(administrator, simcluster.VolumeName, "other", wire.Role_WRITER)
		require.NoError(t, administrator.Revoke(ctx, simcluster.VolumeName, "other", ""))
		time.Sleep(10 * time.Minute)
		output, _ = host.runCommand(ctx, "fsck")
		require.Contains(t, output, "1 damaged files have no name", "the revocation of another member has ended the retention")

		require.NoError(t, administrator.Revoke(ctx, simcluster.VolumeName, "mount", ""))
		time.Sleep(10 * time.Minute)
		output, err = host.runCommand(ctx, "fsck")
		require.NoError(t, err, output)
	})
}
