package vfs_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestClientsThatShareSlowLinkAllSucceed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	require.NoError(t, putThroughSharedLink(t, 10, 1_100_000))
}

// The simulated link loses no packets, so it takes more clients than a real one.
func TestManyClientsThatShareSlowLinkAllSucceed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	err := putThroughSharedLink(t, 80, 300_000)
	knownbug.ExpectIntermittentFailure(t, "net3", func(t require.TestingT) { require.NoError(t, err) })
}

func putThroughSharedLink(t *testing.T, clientCount, fileSize int) (err error) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		data := clienttest.NewRandomBytes(1, fileSize)
		var laptops []laptop
		for range clientCount {
			laptops = append(laptops, openLaptop(t, cluster, 2, 40*time.Millisecond))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var puts errgroup.Group
		for index, l := range laptops {
			puts.Go(func() error {
				return discardResult(l.Put(ctx, fmt.Sprint("/file", index), bytes.NewReader(data), vfs.PutOptions{}))
			})
		}
		err = puts.Wait()
	})
	return err
}

// A congested link pauses connections, which here also fail in the longer pause.
func TestPauseOfSlowLinkDoesNotMultiplyTheUpload(t *testing.T) {
	const size, linkTime = 1_000_000, 8 * time.Second
	for name, test := range map[string]struct {
		startDelay, pause time.Duration
		uploadCount       int
	}{
		"before the receipt keys": {0, 3 * time.Second, 1},
		"connection survives":     {7 * time.Second, 6 * time.Second, 1},
		"connection fails":        {time.Second, 12 * time.Second, 2}, // The closed connection still delivers its buffer.
		"sample fails first":      {400 * time.Millisecond, 12 * time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				l, start := openLaptop(t, cluster, 1, 50*time.Millisecond), time.Now()
				time.AfterFunc(test.startDelay, func() {
					cluster.Net.Partition([]string{"laptop"}, []string{"storage1", "storage2", "storage3"})
				})
				time.AfterFunc(test.startDelay+test.pause, cluster.Net.Heal)
				require.NoError(t, l.putFiles(t, 1, clienttest.NewRandomBytes(1, size)))
				t.Log(time.Since(start) - test.pause)
				require.Less(t, time.Since(start)-test.pause, time.Duration(test.uploadCount)*linkTime+linkTime/2)
			})
		})
	}
}

func TestPauseAfterFirstSampleDoesNotMultiplyTheUpload(t *testing.T) {
	const startDelay, pause = 1300 * time.Millisecond, 12 * time.Second
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		l, start := openLaptop(t, cluster, 1, 50*time.Millisecond), time.Now()
		time.AfterFunc(startDelay, func() {
			cluster.Net.Partition([]string{"laptop"}, []string{"storage1", "storage2", "storage3"})
		})
		time.AfterFunc(startDelay+pause, cluster.Net.Heal)
		require.NoError(t, l.putFiles(t, 1, clienttest.NewRandomBytes(1, 1_000_000)))
		knownbug.ExpectFailure(t, "pause1", func(t require.TestingT) { require.Less(t, time.Since(start)-pause, 20*time.Second) })
	})
}
