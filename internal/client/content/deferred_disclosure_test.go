package content_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestAppendOutlastsSixLostLeases(t *testing.T) {
	var isUploading chan struct{}
	var isObserving atomic.Bool
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if _, isPut := request.(*wire.PutRequest); isPut && caller.Role == rpc.RoleClient && isObserving.CompareAndSwap(true, false) {
			isUploading <- struct{}{}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		isUploading = make(chan struct{}, 1)
		other, paused := cluster.OpenVolume("other"), cluster.OpenVolume("paused")
		file, result := clienttest.CreateFile(t, other, nil), make(chan error, 1)
		cluster.Net.SetHostFaults("paused", newRoundTrip(20*time.Millisecond))
		isObserving.Store(true)
		go func() {
			_, err := paused.Append(t.Context(), file, make([]byte, 512<<10))
			result <- err
		}()
		for range 6 {
			select {
			case <-isUploading:
			case <-time.After(5 * time.Second): // An attempt has escaped its pause.
			}
			cluster.Net.Pause("paused")
			_, err := other.Append(t.Context(), file, []byte("record"))
			require.NoError(t, err)
			cluster.Net.Resume("paused")
			time.Sleep(25 * time.Millisecond) // The rest of the upload arrives, and the next has not begun.
			isObserving.Store(true)
		}
		require.NoError(t, <-result)
	})
}

// Each pause falls into an upload, and the other client's record moves the offset within its block.
func TestAppendIsIntactAfterManyLostLeases(t *testing.T) {
	const pauseCount, recordSize = 12, 1500
	data := clienttest.NewRandomBytes(1, 512<<10+2000)
	for name, batch := range map[string]content.Batch{
		"one append":  {content.NewAppend(data)},
		"two appends": {content.NewAppend(data[:5000]), content.NewAppend(data[5000:])},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetHostFaults("paused", simnet.Faults{MinDelay: 10 * time.Millisecond, SharedBytesPerSecond: 512 << 10})
				other, paused := cluster.OpenVolume("other"), cluster.OpenVolume("paused")
				file, result := clienttest.CreateFile(t, other, nil), make(chan error, 1)
				go func() { result <- paused.Commit(t.Context(), file, batch) }()
				for range pauseCount {
					time.Sleep(700 * time.Millisecond)
					cluster.Net.Pause("paused")
					_, err := other.Append(t.Context(), file, make([]byte, recordSize))
					require.NoError(t, err)
					cluster.Net.Resume("paused")
				}
				require.NoError(t, <-result)
				expected := append(make([]byte, pauseCount*recordSize), data...)
				require.True(t, bytes.Equal(expected, clienttest.ReadFile(t, other, file)), "contents of the file")
			})
		})
	}
}

// The server ends every lease at once, and alternates between a base on which the append adds a block and one on
// which it does not. The storage servers collude.
func TestUncountedUploadsDoNotDependOnTheRecordSize(t *testing.T) {
	const wholeBlockCount = 100
	var mutex sync.Mutex
	var endBlocks []uint64 // by attempt
	// A third replica's copy can arrive during the next attempt, so a write ID belongs to the attempt of its first put.
	attemptIndices := map[string]int{}
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		mutex.Lock()
		defer mutex.Unlock()
		if put, isPut := request.(*wire.PutRequest); isPut && len(endBlocks) > 0 {
			writeID := string(put.Range.WriteId)
			if _, isKnown := attemptIndices[writeID]; !isKnown {
				attemptIndices[writeID] = len(endBlocks) - 1
			}
			endBlock := &endBlocks[attemptIndices[writeID]]
			*endBlock = max(*endBlock, put.Range.FirstBlock+uint64(put.Range.BlockCount))
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, other, nil)
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			mutex.Lock()
			endBlocks = append(endBlocks, 0)
			length := int64(len(endBlocks) % 2 * (format.BlockSize - 1))
			mutex.Unlock()
			assert.NoError(t, other.Truncate(ctx, file, length))
			response, err := server.forwardSubmit(ctx, request)
			release := &wire.LeaseRequest{Volume: request.Volume, File: request.File, Lease: response.GetGrant().GetLease(), Release: true}
			_, releaseErr := wire.UpdateLease.Call(ctx, server.pool, realMetaAddress, release)
			assert.NoError(t, releaseErr)
			return response, err
		}
		server.handleCommit = server.refuseCommit
		_, err := server.openVolume(t, "writer").Append(t.Context(), file, make([]byte, wholeBlockCount*format.BlockSize+1371))
		require.ErrorIs(t, err, errcode.Unavailable)
	})
	disclosedCount, disclosedEnd := 0, uint64(0)
	for index, endBlock := range endBlocks[:len(endBlocks)-1] { // The last attempt has no draft left.
		if endBlock > wholeBlockCount {
			disclosedCount, disclosedEnd = disclosedCount+1, endBlock
		} else {
			require.Equal(t, disclosedEnd-2, endBlock, "attempt %d", index)
		}
	}
	require.Equal(t, 6, disclosedCount)
	require.Greater(t, len(endBlocks), 30)
}
