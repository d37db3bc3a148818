package main

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newRmCommand(app *application) *cobra.Command {
	var isRecursive, ignoresMissing, removesEmpty bool
	command := &cobra.Command{
		Use:     "rm [-rfd] PATH...",
		Short:   "Remove files or directories",
		Example: "  blindfs rm /draft.txt\n  blindfs rm -r /build",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			if name := path.Base(target.path); name == "/" || name == "." || name == ".." {
				return errcode.New(errcode.InvalidArgument, "refusing to remove %s", target.path)
			}
			info, err := target.volume.Lstat(command.Context(), target.path)
			switch {
			case info == nil: // A file whose contents are lost has both an info and an error.
			case isRecursive:
				err = target.volume.RemoveAll(command.Context(), target.path)
			case info.IsDir() && !removesEmpty:
				err = errcode.New(errcode.IsDirectory, "%s; pass -r to remove it with its contents", target.path)
			default:
				err = target.volume.Remove(command.Context(), target.path)
			}
			if ignoresMissing && (errors.Is(err, fs.ErrNotExist) || info == nil && errors.Is(err, errcode.NotDirectory) && target.isAbsent(command.Context())) {
				return nil
			}
			return err
		}),
	}
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "remove directories with their contents")
	command.Flags().BoolVarP(&ignoresMissing, "force", "f", false, "ignore paths that do not exist")
	command.Flags().BoolVarP(&removesEmpty, "dir", "d", false, "remove empty directories")
	return command
}

// isAbsent reports whether l leads to nothing, even through a symbolic link before a final slash.
func (l location) isAbsent(ctx context.Context) bool {
	_, err := l.volume.Stat(ctx, l.path)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory)
}
