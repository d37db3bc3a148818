package content_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestWritesByACachedMapNeedNoLookup(t *testing.T) {
	var lookupCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isLookup := request.(*wire.LookupRequest); isLookup {
			lookupCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		creator, other, model := cluster.OpenVolume("creator"), cluster.OpenVolume("other"), clienttest.NewRandomBytes(1, 500*format.BlockSize)
		file := clienttest.CreateFile(t, creator, model)
		for _, test := range []struct {
			isCreator     bool
			expectedCount int64
		}{{true, 0}, {false, 4}} { // The first for the length, two misses, and the load of the region.
			volume := other
			if lookupCount.Store(0); test.isCreator {
				volume = creator
			}
			for index := range 100 {
				data, offset := clienttest.NewRandomBytes(uint64(index), format.BlockSize), 4*index*format.BlockSize+7+int(test.expectedCount)
				require.NoError(t, volume.WriteAt(t.Context(), file, data, int64(offset)))
				model = clienttest.WriteModel(model, data, offset)
				synctest.Wait() // for a load in the background
			}
			require.Equal(t, test.expectedCount, lookupCount.Load())
		}
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, creator, file)))
	})
}

func TestWritersOfOneFileAvoidConflictsAndNeedlessLookups(t *testing.T) {
	const roundCount = 100
	var lookupCount, commitCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.LookupRequest:
			lookupCount.Add(1)
		case *wire.CommitRequest:
			commitCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		first, second, model := cluster.OpenVolume("first"), cluster.OpenVolume("second"), make([]byte, 10*format.BlockSize)
		file := clienttest.CreateFile(t, first, model)
		writeRounds := func(count int, secondOffset int64) {
			lookupCount.Store(0)
			commitCount.Store(0)
			for round := range int64(count) {
				require.NoError(t, first.WriteAt(t.Context(), file, []byte{1}, round))
				require.NoError(t, second.WriteAt(t.Context(), file, []byte{2}, secondOffset+round))
				model[round], model[secondOffset+round] = 1, 2
				synctest.Wait() // for a load in the background
			}
		}
		// The replies to these commits show the other writer, so neither needs a conflict to learn of it.
		writeRounds(3, 5*format.BlockSize)
		writeRounds(roundCount, roundCount)
		require.EqualValues(t, 2*roundCount, commitCount.Load(), "commits to one block")

		writeRounds(roundCount, 5*format.BlockSize)
		writeRounds(roundCount, 5*format.BlockSize)
		require.Zero(t, lookupCount.Load(), "lookups for separate blocks")
		require.EqualValues(t, 2*roundCount, commitCount.Load(), "commits to separate blocks")
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, first, file)))
	})
}

// Storage has the superseded versions at first, and lacks them after a minute.
func TestStaleMapsChangeNoResult(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, stale, other := t.Context(), cluster.OpenVolume("stale"), cluster.OpenVolume("other")
			original, replacement := bytes.Repeat([]byte("a"), 200*format.BlockSize), bytes.Repeat([]byte("b"), 200*format.BlockSize)
			read, written, truncated := clienttest.CreateFile(t, stale, original), clienttest.CreateFile(t, stale, original), clienttest.CreateFile(t, stale, original)
			require.NoError(t, other.WriteAt(ctx, read, replacement, 0))
			require.NoError(t, other.WriteAt(ctx, written, replacement, 0))
			require.NoError(t, other.Truncate(ctx, truncated, 5))
			time.Sleep(delay)

			buffer := make([]byte, 100*format.BlockSize)
			byteCount, err := stale.ReadAt(ctx, truncated, buffer, 0)
			require.NoError(t, err)
			require.Equal(t, 5, byteCount)
			require.Equal(t, 5, bytes.Count(buffer, []byte("a")), "truncated bytes in the buffer")

			_, err = stale.ReadAt(ctx, read, buffer[:3], 0)
			require.NoError(t, err)
			require.Equal(t, "bbb", string(buffer[:3]))

			require.NoError(t, stale.WriteAt(ctx, written, []byte("c"), 1))
			require.Equal(t, "bcb", string(clienttest.ReadFile(t, other, written)[:3]))
		})
	}
}

// The read is too large for the block cache, so it fetches the edge block by the state that the last commit predicted.
func TestReadOfOwnEdgeBlockFetchesItOnce(t *testing.T) {
	var getCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isGet := request.(*wire.GetRequest); isGet {
			getCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, model := cluster.OpenVolume("creator"), clienttest.NewRandomBytes(1, 100*format.BlockSize+7)
		file, buffer := clienttest.CreateFile(t, volume, model), make([]byte, len(model))
		require.NoError(t, volume.WriteAt(t.Context(), file, model[100*format.BlockSize:], 100*format.BlockSize))
		time.Sleep(time.Second) // The third copy arrives.
		_, err := volume.ReadAt(t.Context(), file, buffer, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(model, buffer))
		require.EqualValues(t, 1, getCount.Load())
	})
}

func TestAppendIsNotRefusedByCachedLength(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, appender, other := t.Context(), cluster.OpenVolume("appender"), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, appender, nil)
		require.NoError(t, appender.WriteAt(ctx, file, []byte("tail"), format.MaxFileSize-4))
		require.NoError(t, other.Truncate(ctx, file, 0))
		offset, err := appender.Append(ctx, file, []byte("record"))
		require.NoError(t, err)
		require.Zero(t, offset)
	})
}
