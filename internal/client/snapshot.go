package client

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Snapshot reads one pinned generation of a file, whatever happens to the file meanwhile. Its reads
// fail with SessionExpired once the client's session has ended.
type Snapshot struct {
	file     *file
	pin      *wire.PinID
	info     ContentInfo
	isClosed atomic.Bool
}

// Pin returns a Snapshot of the current generation. The caller closes it.
func (v *Volume) Pin(ctx context.Context, id format.FileID) (*Snapshot, error) {
	ctx, cancel := v.client.withTimeout(ctx)
	defer cancel()
	f := v.getFile(id)
	if v.snapshotID != 0 { // The file cannot change.
		info, err := v.StatContent(ctx, id)
		return &Snapshot{file: f, info: info}, err
	}
	for {
		op, err := f.beginOperation(ctx)
		if err != nil {
			return nil, err
		}
		snapshot := &Snapshot{file: f, pin: &wire.PinID{Session: op.id.Session, Sequence: op.id.Sequence}}
		sealed, err := metaclient.Call(ctx, v.client.meta, f.shard, wire.Pin, &wire.PinRequest{Volume: uint64(v.id), File: id[:], Operation: op.id})
		if errors.Is(err, errcode.Unavailable) {
			snapshot.cancelPin(op)
			return nil, err
		}
		op.finish()
		if errors.Is(err, errcode.SessionExpired) {
			v.client.sessions.discard(op.id.Session)
			continue
		}
		if err == nil {
			snapshot.info, err = v.openState(ctx, id, sealed)
		}
		if err != nil {
			snapshot.Close()
			return nil, err
		}
		return snapshot, nil
	}
}

// cancelPin ends a Pin whose request may still arrive. The abort precedes the release, because a pin that
// is taken after its release would last as long as the session.
func (s *Snapshot) cancelPin(op *operation) {
	op.client.startTask(func(ctx context.Context) {
		op.sendAbort(ctx)
		op.finish()
		s.Close()
	})
}

// Info describes the pinned generation.
func (s *Snapshot) Info() ContentInfo { return s.info }

// ReadAt is like Volume.ReadAt.
func (s *Snapshot) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if s.isClosed.Load() {
		return 0, errcode.New(errcode.Closed, "snapshot of file %v is closed", s.file.id)
	}
	total := 0
	for {
		chunk := buffer[total:min(len(buffer), total+maxLookupBytes)]
		var byteCount int
		err := s.file.volume.client.retryUnreachable(ctx, func() (err error) {
			byteCount, _, err = s.file.read(ctx, chunk, offset+int64(total), s.pin, &fileState{ContentInfo: s.info})
			if errors.Is(err, errcode.DataMissing) {
				// If the pin was lost after the lookup, its blocks were collected and no data is lost.
				if _, pinErr := s.file.lookUp(ctx, &wire.LookupRequest{Pin: s.pin}); pinErr != nil {
					return pinErr
				}
			}
			return err
		})
		total += byteCount
		if err != nil || byteCount < len(chunk) || total == len(buffer) {
			return total, err
		}
	}
}

// Close releases the pin in the background. The end of the session releases it at the latest.
func (s *Snapshot) Close() error {
	if s.isClosed.Swap(true) || s.pin == nil {
		return nil
	}
	f, client := s.file, s.file.volume.client
	client.startTask(func(ctx context.Context) {
		request := &wire.UnpinRequest{Volume: uint64(f.volume.id), File: f.id[:], Pin: s.pin}
		_, _ = metaclient.Call(ctx, client.meta, f.shard, wire.Unpin, request)
	})
	return nil
}
