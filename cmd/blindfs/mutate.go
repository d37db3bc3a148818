package main

import (
	"context"
	"errors"
	"os"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// mutateFile opens or creates the file at l for mutate. It starts over if a conditional removal or rename takes
// the file away before mutate has changed it.
func (l location) mutateFile(ctx context.Context, mutate func(*blindfs.File) error) error {
	checkedContext := content.WithNameCheck(ctx, func(ctx context.Context) (format.FileID, error) {
		info, err := l.volume.Stat(ctx, l.path)
		if err != nil {
			return format.FileID{}, err
		}
		return info.Sys().(*blindfs.Attributes).ID, nil
	})
	for {
		file, err := l.volume.OpenFile(ctx, l.path, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		err = mutate(file.WithContext(checkedContext))
		if file.Close(); !errors.Is(err, content.ErrNameChanged) {
			return err
		}
	}
}
