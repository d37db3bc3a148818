package main

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newCpCommand(app *application) *cobra.Command {
	var options transfer.Options
	command := &cobra.Command{
		Use:     "cp [-r] PATH PATH",
		Short:   "Copy files within a volume or to another",
		Long:    "Cp copies through this client's memory. Each file is read from one generation, and replaced atomically.\n\n" + transferHelp,
		Example: "  blindfs cp acme:/brief.txt archive:/acme/\n  blindfs cp -r --delete acme:@monday/ archive:/acme",
		Args:    cobra.ExactArgs(2),
		PreRun:  limitInterruptDelay,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx := command.Context()
			source, err := c.openLocation(ctx, arguments[0])
			if err != nil {
				return err
			}
			target, err := c.openLocation(ctx, arguments[1])
			if err != nil {
				return err
			}
			info, err := source.volume.Stat(ctx, source.path)
			if err != nil {
				return err
			}
			if options.IsNameAppended, err = target.appendName(ctx, source.path, info); err != nil {
				return err
			}
			if err := checkDisjoint(ctx, source, target, info); err != nil {
				return err
			}
			return c.runTransfer(command, options, arguments[1], func(options transfer.Options) error {
				return transfer.Copy(ctx, source.volume, source.path, target.volume, target.path, options)
			})
		}),
	}
	addTransferFlags(command, &options)
	return command
}

// appendName makes l the copy of sourcePath within the directory l, for a file or if l ends in a slash.
func (l *location) appendName(ctx context.Context, sourcePath string, source fs.FileInfo) (isAppended bool, err error) {
	isDirectory, err := l.isDirectory(ctx)
	if isAppended = isDirectory && (!source.IsDir() || strings.HasSuffix(l.path, "/")); isAppended {
		l.path = transfer.JoinPath(l.path, getEntryName(sourcePath))
	}
	return isAppended, err
}

// checkDisjoint refuses a copy that would read its own output, or replace or delete its source, which info describes.
func checkDisjoint(ctx context.Context, source, target location, info fs.FileInfo) error {
	if source.volumeName != target.volumeName || source.snapshotName != "" {
		return nil
	}
	sourcePath, err := source.volume.EvalSymlinks(ctx, source.path)
	if err != nil {
		return err
	}
	targetPath, err := target.volume.EvalSymlinks(ctx, target.path)
	if errors.Is(err, fs.ErrNotExist) {
		directory, name := path.Split(target.path)
		targetPath, err = target.volume.EvalSymlinks(ctx, directory)
		targetPath = path.Join(targetPath, name)
	}
	if err != nil {
		return err
	}
	folding := target.volume.GetNameFolding()
	sourcePrefix, targetPrefix := folding.Fold(transfer.JoinPath(sourcePath, "")), folding.Fold(transfer.JoinPath(targetPath, ""))
	existing, _ := target.volume.Stat(ctx, target.path)
	if strings.HasPrefix(sourcePrefix, targetPrefix) || strings.HasPrefix(targetPrefix, sourcePrefix) || vfs.SameFile(info, existing) {
		return errcode.New(errcode.InvalidArgument, "source %s and destination %s are the same, or one contains the other", source.path, target.path)
	}
	return nil
}
