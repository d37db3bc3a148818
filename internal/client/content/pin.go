package content

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Pin reads one pinned generation of a file, whatever happens to the file meanwhile. Its reads
// fail with SessionExpired once the client's session has ended.
type Pin struct {
	file     *file
	id       *wire.PinID
	info     Info
	isClosed atomic.Bool
}

// Pin pins the current generation of a file. The caller closes the result.
func (s *Store) Pin(ctx context.Context, id format.FileID) (*Pin, error) {
	ctx, cancel := s.volume.Client.WithTimeout(ctx)
	defer cancel()
	f := s.getFile(id)
	if s.volume.SnapshotID != 0 { // The file cannot change.
		info, err := s.StatContent(ctx, id)
		return &Pin{file: f, info: info}, err
	}
	return f.pin(ctx, nil)
}

// pin sends a wire.PinRequest with trashVersion, which may be nil.
func (f *file) pin(ctx context.Context, trashVersion []byte) (*Pin, error) {
	for s, id := f.store, f.ID; ; {
		op, err := f.BeginOperation(ctx, session.AcceptAnySession) // A read depends only on the locks of its own file.
		if err != nil {
			return nil, err
		}
		pin := &Pin{file: f, id: &wire.PinID{Session: op.ID.Session, Sequence: op.ID.Sequence}}
		sealed, err := metaclient.Call(ctx, s.volume.Client.Meta(), f.Shard, wire.Pin, &wire.PinRequest{Volume: uint64(s.volume.ID), File: id[:], Operation: op.ID, TrashVersion: trashVersion})
		if errors.Is(err, errcode.Unavailable) {
			pin.cancelPin(op)
			return nil, err
		}
		op.Finish()
		if errors.Is(err, errcode.SessionExpired) {
			s.volume.Client.DiscardSession(op.ID.Session)
			continue
		}
		if err == nil {
			pin.info, err = s.OpenState(ctx, id, sealed)
		}
		if err != nil {
			pin.Close()
			return nil, err
		}
		return pin, nil
	}
}

// cancelPin ends a Pin whose request may still arrive. The abort precedes the release, because a pin that
// is taken after its release would last as long as the session.
func (p *Pin) cancelPin(op *session.Operation) {
	p.file.Volume.Client.StartTask(func(ctx context.Context) {
		op.SendAbort(ctx)
		op.Finish()
		p.Close()
	})
}

// Info describes the pinned generation.
func (p *Pin) Info() Info { return p.info }

// ReadAt is like Store.ReadAt.
func (p *Pin) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if p.isClosed.Load() {
		return 0, errcode.New(errcode.Closed, "snapshot of file %v is closed", p.file.ID)
	}
	total := 0
	for {
		chunk := buffer[total:min(len(buffer), total+maxLookupBytes)]
		var byteCount int
		err := p.file.Volume.Retry(ctx, func() (err error) {
			byteCount, _, err = p.file.read(ctx, chunk, offset+int64(total), p.id, &fileState{Info: p.info})
			if errors.Is(err, errcode.DataMissing) {
				// If the pin was lost after the lookup, its blocks were collected and no data is lost.
				if _, pinErr := p.file.lookUp(ctx, &wire.LookupRequest{Pin: p.id}); pinErr != nil {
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
func (p *Pin) Close() error {
	if p.isClosed.Swap(true) || p.id.GetSession() == 0 {
		return nil
	}
	f, client := p.file, p.file.Volume.Client
	client.StartTask(func(ctx context.Context) {
		request := &wire.UnpinRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], Pin: p.id}
		_, _ = metaclient.Call(ctx, client.Meta(), f.Shard, wire.Unpin, request)
	})
	return nil
}
