package main

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// mutateFile opens or creates the file at l for mutate. It starts over if a conditional removal or rename takes
// the file away before mutate has changed it. A failure after a creation is also an OutcomeUnknown error: the
// new file must stay, because another client can have opened it.
func (l location) mutateFile(ctx context.Context, mutate func(*vfs.File) error) error {
	for isCreated := false; ; {
		file, err := l.volume.OpenFile(ctx, l.path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = l.volume.OpenFile(ctx, l.path, os.O_WRONLY|os.O_CREATE, 0o644)
			isCreated = isCreated || err == nil
		}
		if err == nil {
			err = mutate(file.RequireName())
			if file.Close(); errors.Is(err, content.ErrNameChanged) {
				continue
			}
		}
		if err != nil && isCreated {
			return errors.Join(err, errcode.New(errcode.OutcomeUnknown, "%s was created before the failure, and was not removed", l.path))
		}
		return err
	}
}
