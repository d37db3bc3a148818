package compatibility

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Servers of the previous release refuse a request with a field that they lack, and so does this test's cluster.
func TestClientsSendOnlyReleasedFields(t *testing.T) {
	for name, runWorkload := range map[string]func(*testing.T, *simcluster.Cluster){
		"ContendedAppends": runContendedAppends, "CutOffAppends": runCutOffAppends, "RefusedAppends": runRefusedAppends,
		"PinnedLease": runPinnedLease, "Restore": runRestore,
	} {
		for level := uint32(format.MinFeatureLevel); level < format.CurrentFeatureLevel; level++ {
			t.Run(fmt.Sprint(name, "AtLevel", level), func(t *testing.T) {
				t.Parallel()
				simcluster.Run(t, simcluster.Options{FeatureLevel: level}, runWorkload)
			})
		}
	}
}

const appenderCount = 8

// appendConcurrently returns the errors of one append of data by each of appenderCount clients.
func appendConcurrently(ctx context.Context, volumes []*client.Volume, file format.FileID, data []byte) []error {
	errs := make([]error, len(volumes))
	var appends sync.WaitGroup
	for index, volume := range volumes {
		appends.Go(func() { _, errs[index] = volume.Append(ctx, file, data) })
	}
	appends.Wait()
	return errs
}

func openAppenders(cluster *simcluster.Cluster) (volumes []*client.Volume) {
	for index := range appenderCount {
		volumes = append(volumes, cluster.OpenVolume(fmt.Sprint("appender", index)))
	}
	return volumes
}

func runContendedAppends(t *testing.T, cluster *simcluster.Cluster) {
	volumes, record := openAppenders(cluster), []byte("record\n")
	file := clienttest.CreateFile(t, volumes[0], nil)
	for range 5 {
		require.Equal(t, make([]error, appenderCount), appendConcurrently(t.Context(), volumes, file, record))
	}
	require.Equal(t, bytes.Repeat(record, 5*appenderCount), clienttest.ReadFile(t, volumes[0], file))
}

func runCutOffAppends(t *testing.T, cluster *simcluster.Cluster) {
	volumes, record := openAppenders(cluster), []byte("record\n")
	file := clienttest.CreateFile(t, volumes[0], nil)
	require.Equal(t, make([]error, appenderCount), appendConcurrently(t.Context(), volumes, file, record))
	for _, server := range cluster.Storage {
		cluster.Net.Partition([]string{"appender0", "appender1"}, []string{server.Name})
	}
	errs := appendConcurrently(t.Context(), volumes, file, bytes.Repeat(record, 20_000))
	require.Error(t, errs[0])
	require.Equal(t, make([]error, appenderCount-2), errs[2:])
}

func runRefusedAppends(t *testing.T, cluster *simcluster.Cluster) {
	volumes, operator := openAppenders(cluster), cluster.Dial("operator", nil)
	file := clienttest.CreateFile(t, volumes[0], nil)
	require.Equal(t, make([]error, appenderCount), appendConcurrently(t.Context(), volumes, file, make([]byte, format.BlockSize)))
	stored, err := operator.FetchVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	_, err = metaclient.Call(t.Context(), operator.Meta(), format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: stored.Id, LimitBlocks: 1})
	require.NoError(t, err)
	time.Sleep(5 * time.Second) // The shards learn of the quota.
	for _, err := range appendConcurrently(t.Context(), volumes, file, clienttest.NewRandomBytes(1, format.BlockSize)) {
		assert.ErrorIs(t, err, errcode.NoSpace)
	}
}

func runRestore(t *testing.T, cluster *simcluster.Cluster) {
	exporter := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3}).Dial("exporter", nil)
	require.NoError(t, exporter.CreateVolume(t.Context(), "restored"))
	var stream bytes.Buffer
	_, err := backup.Write(t.Context(), exporter, backup.Source{VolumeName: "restored"}, &stream)
	require.NoError(t, err)
	_, err = backup.Restore(t.Context(), cluster.Dial("importer", nil), &stream)
	require.NoError(t, err)
}

func runPinnedLease(t *testing.T, cluster *simcluster.Cluster) {
	holder, writer := cluster.OpenVolume("holder"), cluster.OpenVolume("writer")
	file := clienttest.CreateFile(t, writer, []byte("old"))
	clienttest.EnableReadLeases(holder)
	pin, err := holder.PinLease(t.Context(), file)
	require.NoError(t, err)
	time.Sleep(2 * wire.ReadLeaseDuration)
	require.Positive(t, pin.GetStatus().RemainingTime)
	start := time.Now()
	time.AfterFunc(time.Second, pin.Release)
	require.NoError(t, writer.WriteAt(t.Context(), file, []byte("new"), 0))
	require.GreaterOrEqual(t, time.Since(start), time.Second)
	require.Equal(t, []byte("new"), clienttest.ReadFile(t, holder, file))
}
