package fileaudit

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// fakeShard is also a gate, which refuses the principal "revoked".
type fakeShard struct {
	isDown      atomic.Bool
	recordCount atomic.Int64
}

func (*fakeShard) CheckRequest(caller rpc.Peer, _ string, _ rpc.Message) (func(context.Context) error, error) {
	if caller.Name == "revoked" {
		return nil, errcode.PermissionDenied
	}
	return nil, nil
}

func (s *fakeShard) newRecorder() *Recorder {
	send := func(_ context.Context, _ uint32, request *wire.RecordFileAuditRequest) error {
		if s.isDown.Load() {
			return errcode.Unavailable
		}
		for _, batch := range request.Batches {
			s.recordCount.Add(int64(len(batch.Records)))
		}
		return ValidateRequest(request)
	}
	return NewRecorder(Config{Gate: s, GetShardCount: func() uint32 { return 1 }, Send: send, Logger: slog.New(slog.DiscardHandler)})
}

func lookUpFile(r *Recorder, principal string, fileNumber int) error {
	_, err := r.CheckRequest(rpc.Peer{Name: principal}, "Lookup", &wire.LookupRequest{Volume: testVolume, File: newFileID(fileNumber)})
	return err
}

func TestFloodDuringOutageIsRefusedAndHidesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shard fakeShard
		r := shard.newRecorder()
		defer r.Close()
		shard.isDown.Store(true)
		for index := range maxDevicePendingCount {
			require.NoError(t, lookUpFile(r, "flooder", index))
		}
		for range 2 {
			require.ErrorIs(t, lookUpFile(r, "flooder", -1), errcode.Overloaded)
		}
		require.NoError(t, lookUpFile(r, "flooder", 0))
		require.NoError(t, lookUpFile(r, "other", 0))
		require.ErrorIs(t, lookUpFile(r, "revoked", 0), errcode.PermissionDenied)
		time.Sleep(time.Minute)
		shard.isDown.Store(false)
		time.Sleep(2 * wire.FileAuditDelay)
		require.EqualValues(t, maxDevicePendingCount+1, shard.recordCount.Load())

		require.NoError(t, lookUpFile(r, "flooder", -1))
		r.Drain()
		require.EqualValues(t, maxDevicePendingCount+2, shard.recordCount.Load())
		require.ErrorIs(t, lookUpFile(r, "flooder", -2), errcode.Unavailable)
	})
}

func TestRepeatedAccessAllocatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(fakeShard).newRecorder()
		defer r.Close()
		request := &wire.LookupRequest{Volume: testVolume, File: newFileID(1)}
		require.Zero(t, testing.AllocsPerRun(100, func() { _, _ = r.CheckRequest(rpc.Peer{Name: "reader"}, "Lookup", request) }))
	})
}
