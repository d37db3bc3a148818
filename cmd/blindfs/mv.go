package main

import (
	"context"
	"errors"
	"path"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newMvCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "mv PATH... PATH",
		Short:   "Rename a file, or move files into a directory, within one volume",
		Example: "  blindfs mv /draft.txt /final.txt\n  blindfs mv /a.txt /b.txt /archive",
		Args:    cobra.MinimumNArgs(2),
		RunE: app.withSDK(func(command *cobra.Command, c *sdkConnection, arguments []string) error {
			ctx, sources := command.Context(), arguments[:len(arguments)-1]
			target, err := c.openLocation(ctx, arguments[len(sources)])
			if err != nil {
				return err
			}
			isDirectory, err := target.isDirectory(ctx)
			if err != nil {
				return err
			}
			if len(sources) > 1 && !isDirectory {
				return errcode.New(errcode.NotDirectory, "target %s of %d sources", target.path, len(sources))
			}
			for _, argument := range sources {
				err = errors.Join(err, moveFile(ctx, c, argument, target, isDirectory))
			}
			return err
		}),
	}
}

func moveFile(ctx context.Context, c *sdkConnection, argument string, target location, isDirectory bool) error {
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
	return source.volume.Rename(ctx, source.path, target.path)
}
