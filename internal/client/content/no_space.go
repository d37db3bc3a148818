package content

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// noSpaceDelay is the least time from a write that found no space to the next write of its file.
//
// A refused write leaves a copy on any server that had room, until that server collects it. Servers free
// space at different moments, so rapid retries would fill each in turn, and no two would ever have room.
const noSpaceDelay = time.Second

// paceWrite calls write, at least noSpaceDelay after the last call that failed with NoSpace.
func (f *file) paceWrite(ctx context.Context, write func() error) error {
	if refusalTime := f.noSpaceTime.Load(); refusalTime != nil && time.Since(*refusalTime) < noSpaceDelay {
		if err := periodic.Sleep(ctx, noSpaceDelay-time.Since(*refusalTime)); err != nil {
			return errcode.New(errcode.Unavailable, "wait to write to file %v again: %v", f.ID, err)
		}
	}
	err := write()
	if errors.Is(err, errcode.NoSpace) {
		f.noSpaceTime.Store(new(time.Now()))
	}
	return err
}

// releaseRefused ends a lease whose draft of blockCount blocks has failed with NoSpace, which the leader may not have seen.
func (l *lease) releaseRefused(blockCount int) {
	l.stop(false)
	l.file.Volume.Client.StartTask(func(ctx context.Context) {
		l.sendRequest(ctx, &wire.LeaseRequest{Release: true, RefusedBlockCount: uint32(blockCount)})
	})
}

// checkSharedRefusal fails with NoSpace if the transaction's appends need as many blocks as another append that was
// refused. Whole blocks, which a sealed copy discloses too, may not decide that. The exact size then does, on the
// base of the refused append, and that counts as a draft. The last draft is kept for a commit.
func (t *transaction) checkSharedRefusal(ctx context.Context, refusal *wire.SubmitResponse) error {
	if t.checks.isBuffered {
		return nil // Its blocks are reserved.
	}
	var size int64
	for _, m := range t.mutations {
		if m.kind != kindAppend {
			return nil // Only a modified server asks, and no limit would cover the answers.
		}
		size += int64(len(m.data))
	}
	blockCount, refusedBlockCount := format.GetBlockCount(size), uint64(refusal.RefusedBlockCount)
	if blockCount+1 == refusedBlockCount && refusal.RefusedBase != nil {
		state, err := t.file.openState(ctx, refusal.RefusedBase)
		if err != nil {
			return err
		}
		if start := (&base{state: state}); (!t.isNewDisclosure(start) || t.disclosures.hasSpareDraft()) && t.recordDraft(start) == nil {
			blockCount = format.GetBlockCount(state.Size%format.BlockSize + size)
		}
	}
	if blockCount < refusedBlockCount {
		return nil
	}
	return errcode.New(errcode.NoSpace, "the quota or the cluster has no space for an append of %d blocks to file %v", refusedBlockCount, t.file.ID)
}
