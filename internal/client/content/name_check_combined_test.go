package content_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var removedPath = client.Preconditions{ResolveName: func(context.Context) (format.FileID, error) { return format.FileID{}, fs.ErrNotExist }}

func TestAppendsByPathAreCombined(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		setAppenderRoundTrip(cluster, 50*time.Millisecond)
		volumes, start := openAppenders(cluster, 200), time.Now()
		var appending sync.WaitGroup
		for _, volume := range volumes {
			appending.Go(func() {
				_, err := volume.Require(removedPath).Append(t.Context(), file, []byte("record\n"))
				assert.NoError(t, err)
			})
		}
		appending.Wait()
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

// The combiner is slow, so that some freezes fall between the grant of a batch and its commit.
func TestCombinedAppendByPathDoesNotFollowAFreeze(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		remover := cluster.OpenVolume("remover")
		var volumes []*client.Volume
		for index := range 3 {
			_, volume := openDistantVolume(t, cluster, fmt.Sprint("laptop", index), newRoundTrip(100*time.Millisecond))
			volumes = append(volumes, volume)
		}
		for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 25 * time.Millisecond {
			file := clienttest.CreateFile(t, remover, nil)
			a := startAppendersOn(t, volumes[1:], file)
			time.Sleep(time.Second)
			result := make(chan error)
			go func() {
				_, err := volumes[0].Require(removedPath).Append(t.Context(), file, []byte("by path\n"))
				result <- err
			}()
			time.Sleep(delay)
			unfreeze, err := remover.Freeze(t.Context(), file)
			require.NoError(t, err)
			wasApplied := strings.Contains(string(clienttest.ReadFile(t, remover, file)), "by path")
			unfreeze()
			if wasApplied {
				require.NoError(t, <-result)
			} else {
				require.ErrorIs(t, <-result, content.ErrNameChanged, "freeze after %v", delay)
			}
			a.stop()
			require.Equal(t, wasApplied, strings.Contains(string(clienttest.ReadFile(t, remover, file)), "by path"))
		}
	})
}

func TestAppendsByPathFinishBesideFreezes(t *testing.T) {
	require.Zero(t, countAppendsThatOutlastFreezes(t, 100, 150*time.Millisecond))
}

func TestAppendsByPathFinishBesideFrequentFreezes(t *testing.T) {
	require.Zero(t, countAppendsThatOutlastFreezes(t, 1000, 10*time.Millisecond))
}

// Without a delay of new freezes, the file is frozen at all times. The upload outlasts that delay.
func TestLargeAppendByPathFinishesBesideOverlappingFreezes(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file, data := clienttest.CreateFile(t, reader, nil), clienttest.NewRandomBytes(1, 2<<20)
		var freezing sync.WaitGroup
		var isStopped atomic.Bool
		for index := range 3 {
			freezer := cluster.OpenVolume(fmt.Sprint("freezer", index))
			freezing.Go(func() {
				for !isStopped.Load() {
					start := time.Now()
					unfreeze, err := freezer.Freeze(t.Context(), file)
					assert.NoError(t, err)
					assert.Less(t, time.Since(start), 3*time.Second)
					time.Sleep(90 * time.Millisecond)
					unfreeze()
				}
			})
			time.Sleep(30 * time.Millisecond)
		}
		cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: 25 * time.Millisecond, SharedBytesPerSecond: 200 << 10})
		laptop := cluster.OpenVolume("laptop")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err := laptop.Require(client.Preconditions{ResolveName: func(ctx context.Context) (format.FileID, error) {
			_, err := laptop.Stat(ctx, format.RootID)
			return file, err
		}}).Append(ctx, file, data)
		isStopped.Store(true)
		freezing.Wait()
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, clienttest.ReadFile(t, reader, file)), "contents of the file")
	})
}

func countAppendsThatOutlastFreezes(t *testing.T, freezeCount int, interval time.Duration) (unfinishedCount int64) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		freezer := cluster.OpenVolume("freezer")
		file := clienttest.CreateFile(t, freezer, nil)
		setAppenderRoundTrip(cluster, 20*time.Millisecond)
		volumes := openAppenders(cluster, 20)
		var appending sync.WaitGroup
		var remainingCount atomic.Int64
		remainingCount.Store(int64(len(volumes)))
		for index := range freezeCount {
			unfreeze, err := freezer.Freeze(t.Context(), file)
			require.NoError(t, err)
			unfreeze()
			if index == 0 {
				for _, volume := range volumes {
					appending.Go(func() {
						defer remainingCount.Add(-1)
						resolve := func(ctx context.Context) (format.FileID, error) {
							_, err := volume.Stat(ctx, format.RootID)
							return file, err
						}
						_, err := volume.Require(client.Preconditions{ResolveName: resolve}).Append(t.Context(), file, []byte("record\n"))
						assert.NoError(t, err)
					})
				}
			}
			time.Sleep(interval)
		}
		unfinishedCount = remainingCount.Load()
		appending.Wait()
		require.Equal(t, strings.Repeat("record\n", len(volumes)), string(clienttest.ReadFile(t, freezer, file)))
	})
	return unfinishedCount
}
