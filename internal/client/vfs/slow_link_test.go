package vfs_test

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual, so the durations in this file count bytes and protocol steps, and not machine speed.

const bytesPerMegabit = 125_000

// laptop is a client whose connections share one link.
type laptop struct {
	*vfs.Volume
	client  *client.Client
	cluster *simcluster.Cluster
}

func openLaptop(t *testing.T, cluster *simcluster.Cluster, megabits int64, roundTrip time.Duration) laptop {
	l := laptop{cluster: cluster}
	l.setLink(megabits, roundTrip)
	l.client = cluster.Dial("laptop", nil)
	var err error
	l.Volume, err = vfs.NewClient(l.client, simcluster.VolumeName).Volume(t.Context(), "")
	require.NoError(t, err)
	return l
}

func (l laptop) setLink(megabits int64, roundTrip time.Duration) {
	l.cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: roundTrip / 2, SharedBytesPerSecond: megabits * bytesPerMegabit})
}

func (l laptop) putFiles(t *testing.T, fileCount int, data []byte) error {
	var puts errgroup.Group
	for index := range fileCount {
		puts.Go(func() error {
			return discardResult(l.Put(t.Context(), fmt.Sprint("/file", index), bytes.NewReader(data), vfs.PutOptions{}))
		})
	}
	return puts.Wait()
}

func (l laptop) getFiles(t *testing.T, fileCount int, expected []byte) error {
	var gets errgroup.Group
	for index := range fileCount {
		gets.Go(func() error {
			var actual bytes.Buffer
			_, err := l.Get(t.Context(), fmt.Sprint("/file", index), &actual)
			assert.True(t, err != nil || bytes.Equal(expected, actual.Bytes()), "contents of file %d", index)
			return err
		})
	}
	return gets.Wait()
}

func TestTransfersCompleteOnSlowLinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, test := range []struct {
		megabits            int64
		roundTrip           time.Duration
		fileCount, fileSize int
		// copyCount is how often the client uploads each byte.
		copyCount int
	}{
		{1, 50 * time.Millisecond, 1, 10 << 20, 1},
		{2, 50 * time.Millisecond, 2, 6 << 20, 1},
		{2, 50 * time.Millisecond, 64, 200_000, 1},
		{20, 50 * time.Millisecond, 2, 24 << 20, 1},
		{100, 50 * time.Millisecond, 2, 32 << 20, 1},
		{3, time.Millisecond, 1, 6 << 20, 3},
	} {
		t.Run(fmt.Sprintf("%d files at %d Mbit and %v", test.fileCount, test.megabits, test.roundTrip), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
				l, data := openLaptop(t, cluster, test.megabits, test.roundTrip), clienttest.NewRandomBytes(1, test.fileSize)
				linkTime := time.Duration(test.fileCount*test.fileSize) * time.Second / time.Duration(test.megabits*bytesPerMegabit)
				sessionID, err := l.client.GetSessionID(t.Context())
				require.NoError(t, err)
				start := time.Now()
				require.NoError(t, l.putFiles(t, test.fileCount, data))
				t.Logf("put: %v, link: %v", time.Since(start), linkTime)
				assert.Less(t, time.Since(start), time.Duration(test.copyCount)*linkTime*4/3)
				assert.True(t, l.client.IsSessionFresh(sessionID), "the session has expired")

				l = openLaptop(t, cluster, test.megabits, test.roundTrip)
				start = time.Now()
				require.NoError(t, l.getFiles(t, test.fileCount, data))
				t.Logf("get: %v", time.Since(start))
				assert.Less(t, time.Since(start), linkTime*4/3)
			})
		})
	}
}

func TestTransfersSurviveChangesOfTheLink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const roundTrip = 50 * time.Millisecond
	for name, change := range map[string]func(laptop){
		"rate falls": func(l laptop) { l.setLink(2, roundTrip) },
		"outage of 10 s": func(l laptop) {
			l.setLink(4, roundTrip)
			l.cluster.Net.Isolate("laptop")
			time.Sleep(10 * time.Second)
			l.cluster.Net.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
				l, data := openLaptop(t, cluster, 100, roundTrip), clienttest.NewRandomBytes(1, 32<<20)
				for _, transfer := range []func(*testing.T, int, []byte) error{l.putFiles, l.getFiles} {
					l.setLink(100, roundTrip)
					var changing sync.WaitGroup
					changing.Go(func() {
						time.Sleep(1500 * time.Millisecond)
						change(l)
					})
					start := time.Now()
					assert.NoError(t, transfer(t, 1, data))
					t.Log(time.Since(start))
					changing.Wait()
				}
			})
		})
	}
}

// A hung disk's server goes on acknowledging bytes and answering pings.
func TestTransfersWithoutProgressTimeOut(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const callCount = 40
	isolate := func(cluster *simcluster.Cluster) { cluster.Net.Isolate("laptop") }
	for name, test := range map[string]struct {
		inject   func(*simcluster.Cluster)
		isUpload bool
	}{
		"dead downlink": {isolate, false},
		"dead uplink":   {isolate, true},
		"storage is unreachable": {func(cluster *simcluster.Cluster) {
			cluster.Net.Partition([]string{"laptop"}, []string{"storage1", "storage2", "storage3"})
		}, false},
		"hung disks": {func(cluster *simcluster.Cluster) {
			for _, node := range cluster.Storage {
				node.SetSyncDelay(3 * time.Minute)
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				data := make([]byte, 512<<10)
				l := openLaptop(t, cluster, 10_000, 50*time.Millisecond) // Time on the link would not count.
				volume, err := l.client.OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				file := clienttest.CreateFile(t, volume, data)
				test.inject(cluster)
				var calls sync.WaitGroup
				for range callCount {
					calls.Go(func() {
						start, err := time.Now(), error(nil)
						if test.isUpload {
							err = volume.WriteAt(t.Context(), file, data, 0)
						} else {
							_, err = volume.ReadAt(t.Context(), file, make([]byte, len(data)), 0)
						}
						assert.ErrorIs(t, err, errcode.Unavailable)
						assert.InDelta(t, 35, time.Since(start).Seconds(), 5)
					})
				}
				calls.Wait()
				cluster.Net.Heal()
				for _, node := range cluster.Storage {
					node.SetSyncDelay(0)
				}
			})
		})
	}
}

// The time on the link does not count toward the timeout, so the limits add that of three copies.
func TestHungDisksOnSlowLink(t *testing.T) {
	const megabits, size = 2, 4 << 20
	const linkTime = size * time.Second / (megabits * bytesPerMegabit)
	for hungCount := 1; hungCount <= 3; hungCount++ {
		t.Run(fmt.Sprint(hungCount, " of 3"), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				volume, err := openLaptop(t, cluster, megabits, 50*time.Millisecond).client.OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				file, data := clienttest.CreateFile(t, volume, nil), clienttest.NewRandomBytes(1, size)
				for _, node := range cluster.Storage[:hungCount] {
					node.SetSyncDelay(5 * time.Minute)
					defer node.SetSyncDelay(0)
				}
				start := time.Now()
				err = volume.WriteAt(t.Context(), file, data, 0)
				t.Log(time.Since(start))
				if hungCount > 1 {
					require.ErrorIs(t, err, errcode.Unavailable)
					require.WithinRange(t, time.Now(), start.Add(30*time.Second), start.Add(30*time.Second+3*linkTime))
					return
				}
				require.NoError(t, err)
				require.Less(t, time.Since(start), 3*linkTime*4/3)
				require.True(t, bytes.Equal(data, clienttest.ReadFile(t, volume, file)), "contents of the file")
			})
		})
	}
}

func TestSlowStorageServerDoesNotSetTheRate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, roundTrip := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				l, data := openLaptop(t, cluster, 1000, roundTrip), clienttest.NewRandomBytes(1, 32<<20)
				require.NoError(t, l.putFiles(t, 1, data))
				cluster.Net.SetHostFaults("storage1", simnet.Faults{SharedBytesPerSecond: bytesPerMegabit})
				l = openLaptop(t, cluster, 1000, roundTrip)
				start := time.Now()
				require.NoError(t, discardResult(l.Get(t.Context(), "/file0", io.Discard)))
				t.Log("get:", time.Since(start))
				assert.Less(t, time.Since(start), 3*time.Second)
				start = time.Now()
				require.NoError(t, l.putFiles(t, 1, data))
				t.Log("put:", time.Since(start))
				assert.Less(t, time.Since(start), 20*time.Second, "a third of the file takes the slow server 90 s")
			})
		})
	}
}

func TestAppendOnSlowLinkKeepsItsLease(t *testing.T) {
	for _, size := range []int{250_000, 2_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
				near := cluster.OpenVolume("near")
				log := clienttest.CreateFile(t, near, nil)
				slow, err := openLaptop(t, cluster, 1, 50*time.Millisecond).client.OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				done := make(chan error, 1)
				go func() { done <- discardResult(slow.Append(t.Context(), log, make([]byte, size))) }()
				for ; len(done) == 0; time.Sleep(200 * time.Millisecond) {
					assert.NoError(t, discardResult(near.Append(t.Context(), log, []byte("line\n"))))
				}
				require.NoError(t, <-done)
			})
		})
	}
}
