package content_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestLargeAppendDelaysSmallOnesLessThan30Seconds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, test := range map[string]struct {
		laptopCount, size, smallCount int
		expected                      error
	}{
		"one small append":         {1, 8 << 20, 1, nil},
		"continuous small appends": {1, 8 << 20, 10, errcode.TooLarge},
		"two large appends":        {2, 8 << 20, 0, nil},
		"several shorter uploads":  {5, 2 << 20, 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				near := cluster.OpenVolume("near")
				file, a := clienttest.CreateFile(t, near, nil), &appenders{records: map[int64][]byte{}}
				var laptops sync.WaitGroup
				for index := range test.laptopCount {
					link := simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond, SharedBytesPerSecond: 200 << 10}
					_, laptop := openDistantVolume(t, cluster, fmt.Sprint("laptop", index), link)
					laptops.Go(func() {
						data := clienttest.NewRandomBytes(1, test.size)
						offset, err := laptop.Append(t.Context(), file, data)
						if assert.ErrorIs(t, err, test.expected); err == nil {
							a.addRecord(offset, data, 0)
						}
					})
				}
				for range test.smallCount {
					time.Sleep(time.Second)
					start := time.Now()
					offset, err := near.Append(t.Context(), file, []byte("line\n"))
					require.NoError(t, err)
					a.addRecord(offset, []byte("line\n"), time.Since(start))
				}
				laptops.Wait()
				require.Less(t, a.longestWait, 28*time.Second)
				a.requireExactly(t, clienttest.ReadFile(t, near, file))
			})
		})
	}
}

func TestYieldingDoesNotDependOnTheTimeout(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, test := range map[string]struct {
		timeout         time.Duration
		isYieldDisabled bool
		expected        error
	}{
		"mount with a timeout":     {10 * time.Minute, true, nil},
		"client without a timeout": {-1, false, errcode.TooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				near := cluster.OpenVolume("near")
				file := clienttest.CreateFile(t, near, nil)
				cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: 15 * time.Millisecond, SharedBytesPerSecond: 200 << 10})
				laptop, err := cluster.Dial("laptop", func(config *client.Config) {
					config.Timeout, config.IsYieldDisabled = test.timeout, test.isYieldDisabled
				}).OpenVolume(t.Context(), simcluster.VolumeName)
				require.NoError(t, err)
				done := make(chan error, 1)
				go func() {
					_, err := laptop.Append(t.Context(), file, make([]byte, 8<<20))
					done <- err
				}()
				for ; len(done) == 0; time.Sleep(time.Second) {
					_, _ = near.Append(t.Context(), file, []byte("line\n")) // It times out behind an append that does not yield.
				}
				require.ErrorIs(t, <-done, test.expected)
			})
		})
	}
}
