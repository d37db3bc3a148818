package simulation

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func createFile(t *testing.T, volume *client.Volume, name string, data []byte) format.FileID {
	t.Helper()
	info, err := volume.Create(t.Context(), format.RootID, name, namespace.NewInode{Mode: 0o644, Data: data})
	require.NoError(t, err)
	return info.ID
}

func requireContents(t *testing.T, volume *client.Volume, file format.FileID, expected []byte) {
	t.Helper()
	buffer := make([]byte, len(expected)+1)
	byteCount, err := volume.ReadAt(t.Context(), file, buffer, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, buffer[:byteCount]), "read %d bytes that differ from the expected %d", byteCount, len(expected))
}

func TestFullDisks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const recordSize = 100_001
	releases := map[string]func(context.Context, *client.Volume, format.FileID) error{
		"truncate": func(ctx context.Context, volume *client.Volume, file format.FileID) error {
			return volume.Truncate(ctx, file, 10)
		},
		"unlink": func(ctx context.Context, volume *client.Volume, _ format.FileID) error {
			return volume.Unlink(ctx, format.RootID, "log")
		},
	}
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) {
		config.CapacityBytes, config.SegmentSize = 8<<20, 256<<10
	}}
	for name, releaseSpace := range releases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				writer, ctx := cluster.OpenVolume("writer"), t.Context()
				log, other := createFile(t, writer, "log", nil), createFile(t, writer, "other", nil)
				var expected []byte
				for _, size := range []int{recordSize, 1} { // The small records leave no room for one block.
					for {
						record := bytes.Repeat([]byte{byte(len(expected))}, size)
						if _, err := writer.Append(ctx, log, record); err != nil {
							require.ErrorIs(t, err, errcode.NoSpace)
							break
						}
						expected = append(expected, record...)
					}
				}
				require.Greater(t, len(expected), 5<<20)
				cluster.CrashAll()
				for _, node := range cluster.GetNodes() {
					node.Start()
				}
				requireContents(t, cluster.OpenVolume("reader"), log, expected)

				require.NoError(t, releaseSpace(ctx, writer, log))
				data := expected[:4<<20]
				waitUntil(t, time.Minute, "writes resume", func(ctx context.Context) error {
					time.Sleep(15 * time.Second) // A refused write leaves fragments that take this long to free.
					return writer.WriteAt(ctx, other, data, 0)
				})
				requireContents(t, cluster.OpenVolume("reader"), other, data)
			})
		})
	}
}

func TestCallsEndWithoutQuorum(t *testing.T) {
	const timeout = 5 * time.Second
	for _, role := range []string{"meta", "storage"} {
		for _, isSilent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/silent=%v", role, isSilent), func(t *testing.T) {
				t.Parallel()
				simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
					ctx := t.Context()
					volume, err := cluster.Dial("client", func(config *client.Config) { config.Timeout = timeout }).OpenVolume(ctx, simcluster.VolumeName)
					require.NoError(t, err)
					file := createFile(t, volume, "file", []byte("before"))
					calls := []func() error{
						func() error { return volume.WriteAt(ctx, file, []byte("before"), 0) },
						func() error { return volume.Truncate(ctx, file, 6) },
						func() error { return getError(volume.Create(ctx, format.RootID, "new", namespace.NewInode{})) },
					}
					lost := cluster.Storage[:2]
					if role == "meta" {
						lost = cluster.Meta[:2]
						calls = append(calls,
							func() error { return getError(volume.ReadAt(ctx, file, make([]byte, 6), 0)) },
							func() error { return getError(volume.Pin(ctx, file)) },
							func() error { return getError(volume.Lookup(ctx, format.RootID, "file")) },
							func() error { return volume.Unlink(ctx, format.RootID, "absent") },
						)
					}
					for _, node := range lost {
						if node.Crash(); isSilent {
							cluster.Net.Isolate(node.Name)
						}
					}
					for index, call := range calls {
						start := time.Now()
						err := call()
						require.Contains(t, []errcode.Code{errcode.Unavailable, errcode.OutcomeUnknown}, errcode.GetCode(err), "call %d: %v", index, err)
						require.WithinRange(t, time.Now(), start.Add(timeout), start.Add(timeout+time.Second), "call %d: %v", index, err)
					}

					cluster.Net.Heal()
					for _, node := range lost {
						node.Start()
					}
					waitUntil(t, recoveryTimeout, "writes resume", func(ctx context.Context) error { return volume.WriteAt(ctx, file, []byte("before"), 0) })
					requireContents(t, volume, file, []byte("before"))
				})
			})
		}
	}
}

func getError[Result any](_ Result, err error) error { return err }

// The lookup succeeds, and the session expires before the blocks are fetched.
func TestReadUnderLostPinReportsNoDataLoss(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.DisableRelay = true }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer := t.Context(), cluster.OpenVolume("writer")
		reader, err := cluster.Dial("reader", func(config *client.Config) { config.Timeout = time.Minute }).OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		file := createFile(t, writer, "file", []byte("old"))
		snapshot, err := reader.Pin(ctx, file)
		require.NoError(t, err)
		require.NoError(t, writer.WriteAt(ctx, file, []byte("new"), 0))

		cluster.Net.Partition([]string{"reader"}, []string{"storage1", "storage2", "storage3"})
		time.AfterFunc(time.Second, func() { cluster.Net.Isolate("reader") })
		time.AfterFunc(30*time.Second, cluster.Net.Heal)
		require.ErrorIs(t, getError(snapshot.ReadAt(ctx, make([]byte, 3), 0)), errcode.SessionExpired)
	})
}

// The blocks are put, their group moves to three other servers, and only then the commit arrives.
func TestCommitDelayedPastMove(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.DisableRelay = true }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, administrator := t.Context(), cluster.OpenVolume("writer"), cluster.Dial("operator", nil).Meta()
		file := createFile(t, writer, "file", []byte("old"))
		cluster.Net.PartitionOneWay([]string{"writer"}, []string{"meta1", "meta2", "meta3"})
		written := make(chan error, 1)
		go func() { written <- writer.WriteAt(ctx, file, []byte("new"), 0) }()

		for _, drained := range cluster.Storage[:3] {
			cluster.AddStorage()
			waitUntil(t, time.Second, "the drain starts", func(ctx context.Context) error {
				return getError(metaclient.Call(ctx, administrator, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: drained.Name}))
			})
		}
		waitUntilHealthy(t, administrator)
		cluster.Net.Heal()
		require.NoError(t, <-written)
		requireContents(t, cluster.OpenVolume("reader"), file, []byte("new"))
	})
}
