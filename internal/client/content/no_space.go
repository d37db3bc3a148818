package content

import (
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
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
