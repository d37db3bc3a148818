package main

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newMvCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "mv PATH... PATH",
		Short:   "Rename a file, or move files into a directory, within one volume",
		Example: "  blindfs mv /draft.txt /final.txt\n  blindfs mv /a.txt /b.txt /archive",
		Args:    cobra.MinimumNArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, sources := command.Context(), arguments[:len(arguments)-1]
			target, err := c.openLocation(ctx, arguments[len(sources)])
			if err != nil {
				return err
			}
			isDirectory, err := target.isDirectory(ctx)
			if errors.Is(err, fs.ErrNotExist) && isSingleDirectory(ctx, c, sources) {
				err = nil
			}
			if err != nil {
				return err
			}
			if len(sources) > 1 && !isDirectory {
				return errcode.New(errcode.NotDirectory, "target %s of %d sources", target.path, len(sources))
			}
			movedPaths := map[string]bool{}
			for _, argument := range sources {
				err = errors.Join(err, moveFile(ctx, c, argument, target, isDirectory, movedPaths))
			}
			return err
		}),
	}
}

// isSingleDirectory reports whether sources is one directory, whose new name may end in a slash.
func isSingleDirectory(ctx context.Context, c *connection, sources []string) bool {
	source, err := c.openLocation(ctx, sources[0])
	if err != nil || len(sources) > 1 {
		return false
	}
	info, err := source.volume.Lstat(ctx, source.path)
	return err == nil && info.IsDir()
}

// moveFile adds the destination to movedPaths, and refuses one that is there already.
func moveFile(ctx context.Context, c *connection, argument string, target location, isDirectory bool, movedPaths map[string]bool) error {
	source, err := c.openLocation(ctx, argument)
	if err != nil {
		return err
	}
	if target.snapshotName != "" {
		return errcode.New(errcode.PermissionDenied, "snapshot %q is read-only", target.snapshotName)
	}
	if source.volumeName != target.volumeName {
		return errcode.New(errcode.InvalidArgument, "cannot move from volume %q to volume %q, which has other keys; use get and put",
			source.volumeName, target.volumeName)
	}
	if isDirectory {
		target.path = transfer.JoinPath(target.path, path.Base(source.path))
	}
	if movedPaths[target.path] {
		return errcode.New(errcode.Exists, "%s would replace %s, which this command has just moved there", source.path, target.path)
	}
	if err = checkDifferentFiles(ctx, source, target.path); err == nil {
		err = source.volume.Rename(ctx, source.path, target.path)
	}
	movedPaths[target.path] = err == nil || errors.Is(err, errcode.OutcomeUnknown)
	return err
}

// checkDifferentFiles refuses to move a file onto one of its own names, which would do nothing, and a symbolic link
// onto the file that it leads to, which would destroy that.
func checkDifferentFiles(ctx context.Context, source location, targetPath string) error {
	existing, err := source.volume.Lstat(ctx, targetPath)
	for _, stat := range []func(context.Context, string) (fs.FileInfo, error){source.volume.Lstat, source.volume.Stat} {
		var info fs.FileInfo
		if err == nil {
			info, err = stat(ctx, source.path)
		}
		if err == nil && vfs.SameFile(info, existing) {
			return errcode.New(errcode.InvalidArgument, "%s and %s are the same file", source.path, targetPath)
		}
	}
	if errors.Is(err, errcode.DataMissing) {
		return nil // A file whose contents are lost can be moved and replaced.
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory) || errors.Is(err, fs.ErrInvalid) {
		return nil // A link may dangle or loop. Rename reports a path that is wrong.
	}
	return err
}
