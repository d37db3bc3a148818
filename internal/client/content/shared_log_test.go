package content_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The clock is virtual, so the durations in this file count protocol steps and not machine speed.

func TestKeyRotationsWasteNoCopies(t *testing.T) {
	t.Parallel()
	var observer copyObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator, reader := cluster.Dial("administrator", nil), cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, nil)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		a := startAppenders(t, cluster, file, slowAppenderCount)
		for index := range 20 {
			time.Sleep(time.Duration(7*index) * time.Millisecond)
			require.NoError(t, administrator.RotateKey(t.Context(), simcluster.VolumeName))
		}
		a.stop()
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
		require.Zero(t, observer.exhaustedCount.Load())
	})
}

func TestCutOffClientsDoNotBlockLog(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	// Clients whose appends begin one after another are not yet in the queue when the first one fails.
	for _, startInterval := range []time.Duration{0, 200 * time.Millisecond} {
		t.Run(startInterval.String(), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				record := []byte("record\n")
				file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), record)
				setAppenderRoundTrip(cluster, 30*time.Millisecond)
				healthy := openAppenders(cluster, 50)
				var cutOff []*client.Volume
				for index := range 50 {
					host := fmt.Sprint("near", index)
					cutOff = append(cutOff, cluster.OpenVolume(host))
					for _, server := range cluster.Storage {
						cluster.Net.Partition([]string{host}, []string{server.Name})
					}
				}
				for index, volume := range cutOff {
					time.AfterFunc(time.Duration(index)*startInterval, func() { _, _ = volume.Append(t.Context(), file, record) })
				}
				stop := startPeriodicAppends(t, healthy, file, 4*time.Second, record)
				time.Sleep(25 * time.Second)
				require.Less(t, stop(), 4*time.Second)
			})
		})
	}
}

func setQuota(t *testing.T, cluster *simcluster.Cluster, limitBlocks uint64) {
	meta := cluster.Dial("operator", nil).Meta()
	volume, err := metaclient.Call(t.Context(), meta, format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
	require.NoError(t, err)
	_, err = metaclient.Call(t.Context(), meta, format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: limitBlocks})
	require.NoError(t, err)
	time.Sleep(time.Second)
}

// startAppendBurst appends one record of recordSize bytes through each volume, and counts the NoSpace errors.
func startAppendBurst(t *testing.T, volumes []*client.Volume, file format.FileID, recordSize int) (a *appenders, refusedCount *atomic.Int64) {
	a, refusedCount = &appenders{records: map[int64][]byte{}}, &atomic.Int64{}
	for index, volume := range volumes {
		a.running.Go(func() {
			record := fmt.Appendf(nil, "%*d\n", recordSize-1, index)
			if offset, err := volume.Append(t.Context(), file, record); errors.Is(err, errcode.NoSpace) && !errors.Is(err, errcode.OutcomeUnknown) {
				refusedCount.Add(1)
			} else if assert.NoError(t, err) {
				a.addRecord(offset, record, 0)
			}
		})
	}
	return a, refusedCount
}

func TestFullLogCanBeTruncated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, limitBlocks := range map[string]uint64{"quota": 100, "storage": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) {
				config.CapacityBytes, config.SegmentSize = 8<<20, 256<<10
			}}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				owner := cluster.OpenVolume("owner")
				file := clienttest.CreateFile(t, owner, nil)
				setQuota(t, cluster, limitBlocks)
				setAppenderRoundTrip(cluster, 30*time.Millisecond)
				volumes := openAppenders(cluster, 2000)
				for _, size := range []int{100_000, format.BlockSize, format.BlockSize} {
					var err error
					for err == nil {
						_, err = owner.Append(t.Context(), file, make([]byte, size))
					}
					require.ErrorIs(t, err, errcode.NoSpace)
					time.Sleep(20 * time.Second) // The garbage is collected.
				}
				startTime := time.Now()
				a, refusedCount := startAppendBurst(t, volumes, file, format.BlockSize)
				time.Sleep(300 * time.Millisecond)
				assert.NoError(t, owner.Truncate(t.Context(), file, 0))
				assert.Less(t, time.Since(startTime), 5*time.Second, "truncate")
				a.running.Wait()
				require.Less(t, time.Since(startTime), 30*time.Second, "appends")
				require.Positive(t, refusedCount.Load())
			})
		})
	}
}

// All appends leave the queue at once after each refusal, because their round trips are equal.
func TestSimultaneousAppendsToFullLogAreRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("owner"), make([]byte, format.BlockSize-10))
		setQuota(t, cluster, 1)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		volumes := openAppenders(cluster, 1000)
		for range 3 {
			startTime := time.Now()
			a, refusedCount := startAppendBurst(t, volumes, file, 100)
			a.running.Wait()
			require.Less(t, time.Since(startTime), 10*time.Second)
			require.EqualValues(t, len(volumes), refusedCount.Load())
			time.Sleep(time.Minute)
		}
	})
}

func TestAppendBurstFillsQuota(t *testing.T) {
	t.Parallel()
	const limitBlocks = 35
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		owner := cluster.OpenVolume("owner")
		file := clienttest.CreateFile(t, owner, nil)
		setQuota(t, cluster, limitBlocks)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		volumes := openAppenders(cluster, 2000)
		startTime := time.Now()
		a, _ := startAppendBurst(t, volumes, file, 100)
		a.running.Wait()
		require.Less(t, time.Since(startTime), 10*time.Second)
		contents := clienttest.ReadFile(t, owner, file)
		a.requireExactly(t, contents)
		require.EqualValues(t, limitBlocks, format.GetBlockCount(int64(len(contents))))
	})
}

// All records are below one block, so only their exact sizes tell whether they fit the last block of the quota.
func TestRefusedAppendsDoNotFailThoseThatFitLastBlock(t *testing.T) {
	for _, largeCount := range []int{5, 1900} {
		t.Run(fmt.Sprint(largeCount), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				owner := cluster.OpenVolume("owner")
				file := clienttest.CreateFile(t, owner, make([]byte, 2000))
				setQuota(t, cluster, 1)
				setAppenderRoundTrip(cluster, 30*time.Millisecond)
				volumes := openAppenders(cluster, largeCount+100)
				startTime := time.Now()
				large, largeRefusedCount := startAppendBurst(t, volumes[:largeCount], file, 3000)
				time.Sleep(time.Millisecond)
				small, smallRefusedCount := startAppendBurst(t, volumes[largeCount:], file, 20)
				large.running.Wait()
				small.running.Wait()
				require.EqualValues(t, largeCount, largeRefusedCount.Load())
				require.Zero(t, smallRefusedCount.Load())
				require.Len(t, clienttest.ReadFile(t, owner, file), 2000+100*20)
				require.Less(t, time.Since(startTime), 15*time.Second)
			})
		})
	}
}

// Writers of mixed sizes keep retrying, so their appends meet many bases and use up their copies.
func TestFullLogOfSmallRecordsCanBeTruncated(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const limitBlocks, minRecordSize = 35, 10
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		owner := cluster.OpenVolume("owner")
		file := clienttest.CreateFile(t, owner, nil)
		setQuota(t, cluster, limitBlocks)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		cluster.Net.SetHostFaults("owner", newRoundTrip(30*time.Millisecond))
		volumes := openAppenders(cluster, 2000)
		var writers sync.WaitGroup
		endTime := time.Now().Add(10 * time.Second)
		for index, volume := range volumes {
			writers.Go(func() {
				for isRefused := false; !isRefused || time.Now().Before(endTime); {
					startTime := time.Now()
					_, err := volume.Append(t.Context(), file, make([]byte, minRecordSize+index*37%500))
					if isRefused = err != nil; isRefused {
						assert.Equal(t, errcode.NoSpace, errcode.GetCode(err), err)
					}
					assert.Less(t, time.Since(startTime), 30*time.Second, "append")
				}
			})
		}
		for range 2 {
			time.Sleep(4 * time.Second)
			startTime := time.Now()
			assert.NoError(t, owner.Truncate(t.Context(), file, 0))
			assert.Less(t, time.Since(startTime), 5*time.Second, "truncate")
		}
		writers.Wait()
		require.GreaterOrEqual(t, len(clienttest.ReadFile(t, owner, file))+minRecordSize, limitBlocks*format.BlockSize, "a refused record would have fitted")
	})
}

func TestRefusedAppendsDoNotFailSmallerOnes(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		owner := cluster.OpenVolume("owner")
		file := clienttest.CreateFile(t, owner, nil)
		setQuota(t, cluster, 10)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		volumes := openAppenders(cluster, 500)
		large, largeRefusedCount := startAppendBurst(t, volumes[:5], file, 60_000)
		small, smallRefusedCount := startAppendBurst(t, volumes, file, 10)
		large.running.Wait()
		small.running.Wait()
		require.EqualValues(t, 5, largeRefusedCount.Load())
		require.Zero(t, smallRefusedCount.Load())
		small.requireExactly(t, clienttest.ReadFile(t, owner, file))
	})
}
