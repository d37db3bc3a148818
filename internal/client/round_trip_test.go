package client_test

import (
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
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual and only the laptop's link has a delay, so elapsed time counts round trips.
func TestRoundTripsOfADistantClient(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	type counts struct{ read, write, cachedWrite, truncate, cachedTruncate, append, cachedAppend int }
	for name, test := range map[string]struct {
		isRelayDisabled bool
		expected        counts
	}{
		"relay":    {false, counts{read: 1, write: 2, cachedWrite: 1, truncate: 2, cachedTruncate: 1, append: 2, cachedAppend: 1}},
		"no relay": {true, counts{read: 1, write: 3, cachedWrite: 2, truncate: 3, cachedTruncate: 2, append: 4, cachedAppend: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.DisableRelay = test.isRelayDisabled }}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, data := t.Context(), clienttest.NewRandomBytes(1, 100)
				nearby := cluster.OpenVolume("nearby")
				file := clienttest.CreateFile(t, nearby, clienttest.NewRandomBytes(2, 100*format.BlockSize))
				cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
				laptop := cluster.OpenVolume("laptop")
				for index := range int64(10) { // Opens the session and the connections.
					require.NoError(t, laptop.WriteAt(ctx, file, data, index*format.BlockSize))
				}
				count := func(call func() error) int {
					start := time.Now()
					require.NoError(t, call())
					return int(time.Since(start).Round(roundTrip) / roundTrip)
				}
				write := func() error { return laptop.WriteAt(ctx, file, data, 30*format.BlockSize+7) }
				truncate := func() error { return laptop.Truncate(ctx, file, 50*format.BlockSize+7) }
				appendData := func() error { _, err := laptop.Append(ctx, file, data); return err }

				var actual counts
				actual.read = count(func() error { _, err := laptop.ReadAt(ctx, file, data, 20*format.BlockSize+7); return err })
				actual.write, actual.cachedWrite = count(write), count(write)
				actual.truncate, actual.cachedTruncate = count(truncate), count(truncate)
				actual.cachedAppend = count(appendData)
				file = clienttest.CreateFile(t, nearby, data)
				_, err := laptop.ReadAt(ctx, clienttest.CreateFile(t, nearby, data), data, 0)
				require.NoError(t, err)
				actual.append = count(appendData)
				require.Equal(t, test.expected, actual)
			})
		})
	}
}

func TestFirstTruncateOfAnotherClientsFileDoesNotConflict(t *testing.T) {
	var commitCount, submissionCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.CommitRequest:
			commitCount.Add(1)
		case *wire.SubmitRequest:
			submissionCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, owner, other := t.Context(), cluster.OpenVolume("owner"), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, owner, []byte("data"))
		_, err := other.StatContent(ctx, file)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.NoError(t, owner.Truncate(ctx, file, 3*format.BlockSize))
		require.Zero(t, submissionCount.Load(), "the last writer commits directly")

		commitCount.Store(0)
		require.NoError(t, other.Truncate(ctx, file, 3*format.BlockSize+1))
		require.EqualValues(t, 1, commitCount.Load())
	})
}

func TestUploadLimitRisesOnlyOnAFastLink(t *testing.T) {
	const roundTrip, fragmentSize = 30 * time.Millisecond, format.FragmentBlocks * format.BlockSize
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		link := simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2}
		cluster.Net.SetHostFaults("laptop", link)
		laptop := cluster.OpenVolume("laptop")
		file := clienttest.CreateFile(t, laptop, make([]byte, 2*fragmentSize))
		var batch content.Batch // 32 small fragments, which are too many blocks for the relay.
		for index := range int64(32) {
			batch = append(batch, content.NewWrite(make([]byte, 3*format.BlockSize), (256+4*index)*format.BlockSize))
		}
		require.NoError(t, laptop.Commit(t.Context(), file, batch))
		countRoundTripsAfterPut := func(bytesPerSecond int64) int {
			limited := link
			limited.BytesPerSecond = bytesPerSecond
			cluster.Net.SetHostFaults("laptop", limited)
			require.NoError(t, laptop.WriteAt(t.Context(), file, make([]byte, fragmentSize), 0))
			cluster.Net.SetHostFaults("laptop", link)
			time.Sleep(time.Second)
			start := time.Now()
			require.NoError(t, laptop.Commit(t.Context(), file, batch))
			return int(time.Since(start).Round(roundTrip) / roundTrip)
		}
		require.Equal(t, 1+1, countRoundTripsAfterPut(0))
		require.Equal(t, 4+1, countRoundTripsAfterPut(fragmentSize))
	})
}

// The second append is sealed for the first one's client while that commits, so it adds only a put and a commit.
func TestRoundTripsOfTwoConcurrentAppends(t *testing.T) {
	const roundTrip = 4 * time.Millisecond
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, creator := t.Context(), cluster.OpenVolume("creator")
		file := clienttest.CreateFile(t, creator, nil)
		first, second := cluster.OpenVolume("first"), cluster.OpenVolume("second")
		appendRecord := func(volume *client.Volume, record string) {
			_, err := volume.Append(ctx, file, []byte(record))
			assert.NoError(t, err)
		}
		for range 2 { // Opens the sessions and the connections, and shows each client the other.
			appendRecord(first, "a")
			appendRecord(second, "b")
		}
		time.Sleep(10 * time.Second)
		for _, host := range []string{"first", "second"} {
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		}
		start := time.Now()
		var appending sync.WaitGroup
		appending.Go(func() { appendRecord(first, "c") })
		time.Sleep(roundTrip / 4)
		appendRecord(second, "d")
		// The first append takes a submission, a get, a put and a commit.
		require.Equal(t, (4+2)*roundTrip, time.Since(start).Round(roundTrip))
		appending.Wait()
		require.Equal(t, "ababcd", string(clienttest.ReadFile(t, creator, file)))
	})
}
