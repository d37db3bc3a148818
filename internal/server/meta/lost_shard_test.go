package meta_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (s *recoveryScenario) addShards() {
	_, err := metaclient.Call(s.Context(), s.admin.Meta(), format.ClusterGroup, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 4})
	require.NoError(s, err)
	time.Sleep(30 * time.Second)
}

// addShardsAndFiles writes files of which about half are in the added shards.
func (s *recoveryScenario) addShardsAndFiles() {
	s.addShards()
	s.connect()
	for range 40 {
		s.writeFile(s.newName("file"))
	}
}

// In the missed case, the storage servers see no map between the lost shards and the new ones of the same numbers.
func TestRecoveryLosesAddedShards(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isRecoveryMissed := range []bool{false, true} {
		t.Run(fmt.Sprint("missed=", isRecoveryMissed), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 3, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				s := newRecoveryScenario(t, cluster, 0)
				requireOnlyFilesStored := func() {
					expectedBytes := uint64(len(s.files)) * 3 * 4 * format.SealedBlockSize
					s.waitForStatus("only the files are stored", func(status *wire.ClusterStatus) bool {
						return status.Healthy && status.StoredBytes == expectedBytes
					})
					s.requireFiles(s.volume, s.files)
				}
				s.connect()
				s.writeFile("old")
				requireOnlyFilesStored()
				oldFiles := maps.Clone(s.files)
				// A shard is added only while three servers are ready, so meta1 later returns on this copy.
				time.Sleep(10 * time.Second)
				cluster.Meta[0].Crash()
				oldDisk := cluster.Meta[0].Disk.CrashClone(vfs.CrashCloneCfg{})
				cluster.Meta[0].Start()
				s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
				s.addShardsAndFiles()
				requireOnlyFilesStored()

				var metaNames, storageNames []string
				for _, node := range cluster.Meta {
					node.Crash()
					metaNames = append(metaNames, node.Name)
				}
				for _, node := range cluster.Storage {
					storageNames = append(storageNames, node.Name)
				}
				cluster.Meta[0].Disk, s.files = oldDisk, oldFiles
				if isRecoveryMissed {
					cluster.Net.Partition(metaNames, storageNames)
				}
				s.forceRejoin(cluster.Meta[1:])
				require.NoError(t, backup.ConfirmMembers(t.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
				if isRecoveryMissed {
					s.addShards()
					cluster.Net.Heal()
				}
				requireOnlyFilesStored()

				s.addShardsAndFiles()
				for name := range maps.Clone(s.files) {
					if name != "old" {
						s.removeFile(name)
					}
				}
				require.NoError(t, s.volume.EmptyTrash(t.Context()))
				requireOnlyFilesStored()
			})
		})
	}
}
