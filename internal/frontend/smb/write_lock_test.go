package smb_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const oneWayDelay = 10 * time.Millisecond

// Bob locks the file at a later instant of Alice's write in each round.
func TestWriteNeverLandsInsideOtherLaptopsLock(t *testing.T) {
	for name, test := range map[string]struct {
		stream  string
		offset  uint64
		options simcluster.Options
	}{
		"write": {}, "append": {offset: winfs.AppendOffset}, "stream": {stream: ":notes"}, "level 2": {options: simcluster.Options{FeatureLevel: format.FeatureLevel2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, test.options, func(t *testing.T, cluster *simcluster.Cluster) {
				time.Sleep(10 * time.Second) // The cluster reaches its feature level.
				alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
				cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
				outcomes := map[error]bool{}
				for round := range 12 {
					path := fmt.Sprint("brief", round, test.stream)
					writer, holder := alice.openFile(path, readWrite, winfs.ShareAll), bob.openFile(path, readWrite, winfs.ShareAll)
					var writeErr error
					var writing sync.WaitGroup
					writing.Go(func() { writeErr = writer.Write(test.offset, []byte("alice")) })
					time.Sleep(time.Duration(round) * oneWayDelay)
					require.NoError(t, holder.Lock(0, 5, tryExclusive))
					lockedContents := readAll(t, holder)
					writing.Wait()
					require.Equal(t, lockedContents, readAll(t, holder), "round %d", round)
					require.Equal(t, writeErr == nil, lockedContents == "alice", "round %d", round)
					outcomes[writeErr] = true
				}
				require.Equal(t, map[error]bool{nil: true, ntstatus.FileLockConflict: true}, outcomes)
			})
		})
	}
}

func TestLocksOnOtherBytesStarveNoWrite(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		writer := alice.openFile("brief", readWrite, winfs.ShareAll)
		locker, err := openVolume(t, dialWithoutTimeout(cluster, "sdk")).OpenFile(t.Context(), "/brief", os.O_RDWR, 0)
		require.NoError(t, err)
		cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		written := make(chan error, 1)
		go func() { written <- writer.Write(0, []byte("alice")) }()
		for offset := int64(100); len(written) == 0; offset++ {
			require.Less(t, offset, int64(400), "the write has not ended")
			assert.NoError(t, locker.Lock(vfs.ExclusiveLock, offset, 1))
			time.Sleep(oneWayDelay / 2)
		}
		require.NoError(t, <-written)
		isAcquired, err := locker.TryLock(vfs.ExclusiveLock, 0, 5)
		require.NoError(t, err)
		require.True(t, isAcquired)
	})
}

func TestRacingWritesOfTwoLaptopsNeverConflict(t *testing.T) {
	t.Parallel()
	for _, options := range []simcluster.Options{{}, {FeatureLevel: format.FeatureLevel2}} {
		simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
			time.Sleep(10 * time.Second) // The cluster reaches its feature level.
			laptops := []*laptop{startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")}
			cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
			for _, path := range []string{"log", "log:notes"} {
				laptops[0].writeFile(path, "x")
				var writers sync.WaitGroup
				for _, l := range laptops {
					file := l.openFile(path, readWrite, winfs.ShareAll)
					writers.Go(func() {
						for range 8 {
							assert.NoError(t, errors.Join(file.Write(winfs.AppendOffset, []byte("x")), file.Write(0, []byte("x"))))
						}
					})
				}
				writers.Wait()
				require.Equal(t, strings.Repeat("x", 17), laptops[1].readFile(path))
			}
		})
	}
}
