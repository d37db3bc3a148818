package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newMvCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "mv PATH... PATH",
		Short: "Rename a file, or move files into a directory or another volume",
		Long: `Within a volume, mv is atomic. To another, it copies everything first, with owners and extended attributes. It then removes
each source file that nobody has written since its copy, and reports the others.`,
		Example: "  blindfs mv /draft.txt /final.txt\n  blindfs mv /a.txt /b.txt /archive\n  blindfs mv acme:/closed archive:/acme",
		Args:    cobra.MinimumNArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, sources := command.Context(), arguments[:len(arguments)-1]
			target, err := c.openLocation(ctx, arguments[len(sources)])
			if err != nil {
				return err
			}
			if isRenamed, err := changeSpelling(ctx, c, sources, target); isRenamed || err != nil {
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
				err = errors.Join(err, moveFile(command, c, argument, target, isDirectory, movedPaths))
			}
			return err
		}),
	}
}

// changeSpelling renames a single source of which target is another spelling, and reports whether it was one.
func changeSpelling(ctx context.Context, c *connection, sources []string, target location) (bool, error) {
	if len(sources) > 1 || target.volume.GetNameFolding() == naming.Exact {
		return false, nil
	}
	source, err := c.openLocation(ctx, sources[0])
	if err != nil || source.volumeName != target.volumeName || source.snapshotName+target.snapshotName != "" {
		return false, err
	}
	isChange, err := source.volume.IsSpellingChange(ctx, source.path, target.path)
	if !isChange {
		return false, err
	}
	return true, source.volume.RenameNoReplace(ctx, source.path, target.path)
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

// moveFile adds the folded destination to movedPaths, and refuses one that is there already.
func moveFile(command *cobra.Command, c *connection, argument string, target location, isDirectory bool, movedPaths map[string]bool) error {
	ctx := command.Context()
	source, err := c.openLocation(ctx, argument)
	if err != nil {
		return err
	}
	if target.snapshotName != "" {
		return errcode.New(errcode.PermissionDenied, "snapshot %q is read-only", target.snapshotName)
	}
	if isDirectory {
		target.path = transfer.JoinPath(target.path, path.Base(source.path))
	}
	foldedPath := target.volume.GetNameFolding().Fold(target.path)
	if movedPaths[foldedPath] {
		return errcode.New(errcode.Exists, "%s would replace %s, which this command has just moved there", source.path, target.path)
	}
	if source.volumeName != target.volumeName {
		movedPaths[foldedPath] = true // A move that fails can have copied and removed a part.
		return moveToOtherVolume(command, source, target)
	}
	if err = checkDifferentFiles(ctx, source, target.path); err == nil {
		err = source.volume.Rename(ctx, source.path, target.path)
	}
	movedPaths[foldedPath] = err == nil || errors.Is(err, errcode.OutcomeUnknown)
	return err
}

// moveToOtherVolume refuses what a rename would, before it copies.
func moveToOtherVolume(command *cobra.Command, source, target location) error {
	ctx := command.Context()
	if name := path.Base(source.path); name == "/" || name == "." || name == ".." {
		return errcode.New(errcode.InvalidArgument, "source %s is the root or ends in \".\" or \"..\"; use cp -r", source.path)
	}
	info, err := source.volume.Lstat(ctx, source.path)
	if err != nil {
		return err
	}
	source.path, target.path = strings.TrimRight(source.path, "/"), strings.TrimRight(target.path, "/")
	if named, err := source.volume.Lstat(ctx, source.path); err != nil || !vfs.SameFile(named, info) {
		return cmp.Or(err, error(errcode.New(errcode.NotDirectory, "source %s is a symbolic link, but ends in a slash", source.path)))
	}
	if existing, err := target.volume.Lstat(ctx, target.path); err == nil && existing.IsDir() && info.IsDir() {
		if entries, err := target.volume.ReadDir(ctx, target.path); err != nil || len(entries) > 0 {
			return cmp.Or(err, error(errcode.New(errcode.NotEmpty, "destination %s; to merge into it, as after an interrupted move, use cp -r and then rm -r", target.path)))
		}
	}
	options := transfer.Options{Progress: &transfer.Progress{}, Warn: newWarningPrinter(command)}
	defer showProgress(command.ErrOrStderr(), &options)()
	return transfer.Move(ctx, source.volume, source.path, target.volume, target.path, options)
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
