package main

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/frontend/sdkextension"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxCreationAttempts bounds the attempts whose unnamed file ends with the client's session.
const maxCreationAttempts = 3

// mutateFile is openMutatedFile, and closes the file.
func (l location) mutateFile(ctx context.Context, endOffset int64, mutate func(*blindfs.File) error) error {
	file, err := l.openMutatedFile(ctx, endOffset, mutate)
	if err == nil {
		file.Close()
	}
	return err
}

// openMutatedFile opens or creates the file at l, and applies mutate, which ends at endOffset, or appends if that is 0.
// It starts over if another client creates the file first, or if a conditional removal or rename takes the file
// away before mutate has changed it.
func (l location) openMutatedFile(ctx context.Context, endOffset int64, mutate func(*blindfs.File) error) (*blindfs.File, error) {
	checkedContext := content.WithNameCheck(ctx, func(ctx context.Context) (format.FileID, error) {
		info, err := l.volume.Stat(ctx, l.path)
		if err != nil {
			return format.FileID{}, err
		}
		return info.Sys().(*blindfs.Attributes).ID, nil
	})
	for flag := os.O_WRONLY; ; {
		file, err := l.volume.OpenFile(ctx, l.path, flag, 0o644)
		if errors.Is(err, fs.ErrNotExist) && flag&os.O_CREATE == 0 {
			// A quota counts holes, so the unnamed files of concurrent writers could exceed one that their shared file fits.
			if l.hasSufficientQuota(ctx, endOffset) {
				flag |= os.O_CREATE
			} else if file, err = l.createMutatedFile(ctx, mutate); !errors.Is(err, fs.ErrExist) {
				return file, err
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if err = mutate(file.WithContext(checkedContext)); err == nil {
			return file, nil
		}
		if file.Close(); !errors.Is(err, content.ErrNameChanged) {
			return nil, err
		}
	}
}

// hasSufficientQuota reports whether the volume is known to have a quota, with space for a file of size > 0.
func (l location) hasSufficientQuota(ctx context.Context, size int64) bool {
	if size == 0 {
		return false
	}
	freeBlocks, err := sdkextension.ExtendVolume(l.volume).GetFreeQuotaBlocks(ctx)
	return err == nil && freeBlocks != math.MaxUint64 && format.GetBlockCount(size) <= freeBlocks
}

// createMutatedFile names a new file only after mutate, so a failure leaves none. It fails with fs.ErrExist if another
// client has created the file.
func (l location) createMutatedFile(ctx context.Context, mutate func(*blindfs.File) error) (file *blindfs.File, err error) {
	for range maxCreationAttempts {
		if file, err = sdkextension.ExtendVolume(l.volume).CreateInitializedFile(ctx, l.path, mutate); !errors.Is(err, blindfs.ErrSessionExpired) {
			break
		}
	}
	if errors.Is(err, blindfs.ErrNoSpace) {
		if info, _ := l.volume.Stat(ctx, l.path); info != nil { // That file can have taken the space.
			return nil, fs.ErrExist
		}
	}
	return file, err
}
