package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// selectShardWithoutTree returns the servers of a shard other than the volume's. All but the first can be lost
// without a majority of the volume's shard.
func selectShardWithoutTree(t *testing.T, cluster *simcluster.Cluster) (nodes []*simcluster.Node) {
	admin := cluster.Dial("selector", nil)
	volume, err := admin.FetchVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	info, err := admin.Meta().RefreshCluster(t.Context())
	require.NoError(t, err)
	treeShard := format.GetVolumeShard(format.VolumeID(volume.Id), admin.ShardCount())
	for _, server := range info.Groups[3-treeShard].Servers {
		node := cluster.Meta[slices.IndexFunc(cluster.Meta, func(node *simcluster.Node) bool { return node.Name == info.MetaNames[server] })]
		if slices.Contains(info.Groups[treeShard].Servers, server) {
			nodes = slices.Insert(nodes, 0, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// loseShardMajority recovers the shard of selectShardWithoutTree from its first server.
func loseShardMajority(t *testing.T, cluster *simcluster.Cluster, admin *client.Client, nodes []*simcluster.Node) {
	time.Sleep(time.Second)
	for _, node := range nodes[1:] {
		node.Crash()
		node.Disk = pebblevfs.NewCrashableMem()
	}
	for _, node := range nodes {
		node.Start()
	}
	time.Sleep(5 * time.Second)
	for _, node := range cluster.Meta {
		_, err := wire.ForceRejoin.Call(t.Context(), admin.Pool(), node.GetAddress(), &wire.ForceRejoinRequest{LostMembers: []string{nodes[1].Name, nodes[2].Name}})
		require.NoError(t, err)
	}
	time.Sleep(30 * time.Second)
}

func TestFilesWhoseContentsAreLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, admin := t.Context(), cluster.Dial("admin", nil)
		volume, err := vfs.NewClient(admin, simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.Mkdir(ctx, "/cases", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/cases/old", []byte("old"), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "old"))
		creator := cluster.Dial("creator", nil)
		creatorVolume, err := creator.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		for index := range 30 {
			clienttest.CreateInode(t, creatorVolume, format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("removed")})
		}
		require.NoError(t, creator.Close())
		time.Sleep(time.Minute) // The groups reach their servers.
		nodes := selectShardWithoutTree(t, cluster)
		nodes[0].Crash()
		for index := range 30 {
			require.NoError(t, volume.Remove(ctx, fmt.Sprint("/", index)))
		}
		time.Sleep(time.Minute) // The blocks are erased, so the shard must not keep the files whose deletion it loses.
		for index := range 60 {
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/cases/new", index), []byte("new"), 0o644))
		}
		require.NoError(t, volume.CreateSnapshot(ctx, "new"))
		loseShardMajority(t, cluster, admin, nodes)

		entries, err := volume.ReadDir(ctx, "/cases")
		require.NoError(t, err)
		require.Len(t, entries, 61)
		var lostPaths []string
		for _, entry := range entries {
			path := "/cases/" + entry.Name()
			_, infoErr := entry.Info()
			_, statErr := volume.Stat(ctx, path)
			data, readErr := volume.ReadFile(ctx, path)
			if errors.Join(infoErr, statErr, readErr) == nil {
				require.Equal(t, entry.Name()[:3], string(data))
				continue
			}
			for _, err := range []error{infoErr, statErr, readErr, volume.Truncate(ctx, path, 0), volume.WriteFile(ctx, path, nil, 0o644)} {
				require.ErrorIs(t, err, errcode.DataMissing, path)
			}
			require.ErrorContains(t, volume.CopyIncomplete(ctx, path, &bytes.Buffer{}, 0, 1), "only the name")
			lostPaths = append(lostPaths, path)
		}
		require.NotContains(t, lostPaths, "/cases/old")
		require.Greater(t, len(lostPaths), 3)

		var output bytes.Buffer
		l := &lister{output: &output, formatName: strings.Clone}
		require.NoError(t, l.listArgument(ctx, location{volume: volume, path: "/cases"}))
		require.Len(t, strings.Fields(output.String()), 61)
		l.isLong = true
		output.Reset()
		require.ErrorIs(t, l.listArgument(ctx, location{volume: volume, path: "/cases"}), errcode.DataMissing)
		require.Equal(t, 61-len(lostPaths), strings.Count(output.String(), "\n"))

		runFsck := func() *keyed.State {
			state := &keyed.State{}
			require.NoError(t, (&connection{Client: admin, config: cluster.NewClientConfig("fsck")}).describeForFsck().Check(ctx, state, ""))
			return state
		}
		state := runFsck()
		require.Zero(t, state.Blocks.Report.UnreadableBlockCount)
		require.ElementsMatch(t, lostPaths, strings.Fields(strings.ReplaceAll(strings.Join(state.DamagedFiles, " "), "default:", "")))
		require.Contains(t, state.MetadataProblems, "default@new: a shard has lost this snapshot")
		require.Len(t, state.MetadataProblems, len(lostPaths)+1)
		snapshot, err := volume.OpenSnapshot(ctx, "new")
		require.NoError(t, err)
		require.Error(t, snapshot.Diff(ctx, volume, "/", func(vfs.Difference) error { return nil }), "the changes in the recovered shard were omitted")

		_, err = volume.Put(ctx, lostPaths[0], strings.NewReader("replaced"), vfs.PutOptions{})
		require.NoError(t, err)
		isDirectory, err := location{volume: volume, path: lostPaths[1]}.isDirectory(ctx)
		require.NoError(t, err)
		require.False(t, isDirectory)
		require.NoError(t, volume.Rename(ctx, lostPaths[0], lostPaths[1]))
		require.NoError(t, volume.Remove(ctx, lostPaths[2]))
		require.NoError(t, volume.RemoveAll(ctx, "/cases"))
		require.NoError(t, volume.DeleteSnapshot(ctx, "new"))
		require.Empty(t, runFsck().MetadataProblems)
	})
}

func TestIncompleteFilesAreRestoredAndTheirSnapshotIsNamed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		const fileCount = 30
		ctx, admin := t.Context(), cluster.Dial("admin", nil)
		volume, err := vfs.NewClient(admin, simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.Mkdir(ctx, "/rotated", 0o755))
		for index := range fileCount {
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/log", index), []byte("old"), 0o644))
		}
		require.NoError(t, volume.CreateSnapshot(ctx, "before"))
		time.Sleep(time.Minute) // The groups reach their servers.
		nodes := selectShardWithoutTree(t, cluster)
		nodes[0].Crash()
		for index := range fileCount {
			require.NoError(t, volume.Truncate(ctx, fmt.Sprint("/log", index), 10))
			require.NoError(t, volume.Rename(ctx, fmt.Sprint("/log", index), fmt.Sprint("/rotated/", index)))
		}
		loseShardMajority(t, cluster, admin, nodes)
		require.NoError(t, volume.CreateSnapshot(ctx, "after"))

		before, err := volume.OpenSnapshot(ctx, "before")
		require.NoError(t, err)
		command := &cobra.Command{}
		addConfirmationFlag(command)
		command.SetContext(ctx)
		require.NoError(t, command.ParseFlags([]string{"--yes"}))
		incompleteCount := 0
		for index := range fileCount {
			target := location{volume: volume, path: fmt.Sprint("/rotated/", index)}
			if _, err := volume.Stat(ctx, target.path); errors.Is(err, errcode.DataMissing) {
				incompleteCount++
			}
			require.NoError(t, restoreAfterConfirmation(command, location{volume: before, snapshotName: "before", path: fmt.Sprint("/log", index)}, target))
			data, err := volume.ReadFile(ctx, target.path)
			require.NoError(t, err)
			require.Equal(t, "old", string(data))
		}
		require.NotZero(t, incompleteCount)
		require.NoError(t, volume.CreateSnapshot(ctx, "repaired"))

		state := &keyed.State{}
		require.NoError(t, (&connection{Client: admin, config: cluster.NewClientConfig("fsck")}).describeForFsck().Check(ctx, state, ""))
		require.Empty(t, state.DamagedFiles)
		require.Equal(t, []string{"default:@after"}, state.DamagedSnapshots)
		require.ErrorIs(t, state.NewReport(true).GetError(), errcode.Corrupt)
	})
}

func TestFsckCompletesBesideIncompleteFilesWithLostBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		const fileCount = 60
		ctx, admin := t.Context(), cluster.Dial("admin", nil)
		volume, err := vfs.NewClient(admin, simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		paths := make([]string, fileCount)
		for index := range paths {
			paths[index] = fmt.Sprint("/log", index)
			require.NoError(t, volume.WriteFile(ctx, paths[index], bytes.Repeat([]byte("old"), 10_000), 0o644))
		}
		time.Sleep(time.Minute) // The groups reach their servers.
		nodes := selectShardWithoutTree(t, cluster)
		nodes[0].Crash()
		for index, path := range paths {
			require.NoError(t, volume.Truncate(ctx, path, 0))
			if index%2 == 0 {
				paths[index] += ".1"
				require.NoError(t, volume.Rename(ctx, path, paths[index]))
			}
		}
		time.Sleep(10 * time.Minute) // The storage servers erase the truncated blocks.
		// The check after the recovery resumes this one, as with --checkpoint.
		state, checker := &keyed.State{}, &connection{Client: admin, config: cluster.NewClientConfig("fsck")}
		require.NoError(t, checker.describeForFsck().Check(ctx, state, ""))
		loseShardMajority(t, cluster, admin, nodes)
		require.NoError(t, volume.CreateSnapshot(ctx, "after"))

		reader, err := vfs.NewClient(cluster.Dial("reader", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		var expected []string
		for _, path := range paths {
			if _, err := reader.ReadFile(ctx, path); err != nil {
				expected = append(expected, "default:"+path)
			}
		}
		require.NotEmpty(t, expected)
		require.NoError(t, checker.describeForFsck().Check(ctx, state, ""))
		require.NotEmpty(t, state.PathsWithoutContents)
		require.NotEmpty(t, state.Blocks.Report.LostFiles)
		require.ElementsMatch(t, expected, state.DamagedFiles)
		require.Equal(t, []string{"default:@after"}, state.DamagedSnapshots)

		// One incomplete file is replaced and another is moved before the next resumption.
		replaced, moved := string(state.PathsWithoutContents[0]), string(state.PathsWithoutContents[1])
		_, err = volume.Put(ctx, strings.TrimPrefix(replaced, "default:"), strings.NewReader("new"), vfs.PutOptions{})
		require.NoError(t, err)
		require.ErrorIs(t, volume.Rename(ctx, strings.TrimPrefix(moved, "default:"), "/moved"), errcode.DataMissing, "the writer of the lost commit")
		require.NoError(t, reader.Rename(ctx, strings.TrimPrefix(moved, "default:"), "/moved"))
		expected = append(slices.DeleteFunc(expected, func(path string) bool { return path == replaced || path == moved }), "default:/moved")
		require.NoError(t, checker.describeForFsck().Check(ctx, state, ""))
		require.ElementsMatch(t, expected, state.DamagedFiles)
		require.NotContains(t, strings.Join(state.MetadataProblems, "\n"), replaced+": ")
	})
}
