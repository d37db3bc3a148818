package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// openSnapshotLocation returns a path in a snapshot, and the same path in the live volume.
func (c *connection) openSnapshotLocation(ctx context.Context, argument string) (past, live location, err error) {
	if past, err = c.openLocation(ctx, argument); err != nil {
		return past, live, err
	}
	if past.snapshotName == "" {
		return past, live, errcode.New(errcode.InvalidArgument, "path is %q, expected @SNAPSHOT/dir/file or VOLUME:@SNAPSHOT/dir/file", argument)
	}
	live = location{volumeName: past.volumeName, path: past.path}
	live.volume, err = c.openVolume(ctx, past.volumeName)
	return past, live, err
}

func newSnapshotRestoreCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [VOLUME:]@SNAPSHOT/SOURCE [PATH] [--yes]",
		Short: "Copy a file or tree from a snapshot to its original path, or to PATH",
		Long: `Restore copies contents, modes, owners, times and extended attributes. If the target exists, it asks first,
and then replaces each file that differs, atomically. Files that the snapshot lacks stay. If it is
interrupted, run it again.`,
		Example: "  blindfs snapshot restore legal:@monday/briefs\n  blindfs snapshot restore @monday/report.pdf /report-monday.pdf",
		Args:    cobra.RangeArgs(1, 2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx := command.Context()
			source, target, err := c.openSnapshotLocation(ctx, arguments[0])
			if err == nil && len(arguments) > 1 {
				target, err = c.openLocation(ctx, arguments[1])
			}
			if err != nil {
				return err
			}
			if source.volumeName != target.volumeName {
				return errcode.New(errcode.InvalidArgument, "the snapshot is of volume %q, but the target is in volume %q, which can have other members", source.volumeName, target.volumeName)
			}
			return restoreAfterConfirmation(command, source, target)
		}),
	}
	addConfirmationFlag(command)
	return command
}

func restoreAfterConfirmation(command *cobra.Command, source, target location) error {
	info, err := target.volume.Lstat(command.Context(), target.path)
	if info != nil { // A file whose contents are lost has both an info and an error.
		err = confirmReplacement(command, target.path, source.snapshotName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	restore := target.volume.RestoreNoReplace // The target may have appeared since the check.
	if isReplacementConfirmed(command, info != nil) {
		restore = target.volume.Restore
	}
	return restore(command.Context(), source.volume, source.path, target.path)
}

func isReplacementConfirmed(command *cobra.Command, wasAsked bool) bool {
	isConfirmed, _ := command.Flags().GetBool("yes")
	return isConfirmed || wasAsked
}

func newSnapshotDiffCommand(app *application) *cobra.Command {
	var laterName string
	command := &cobra.Command{
		Use:     "diff [VOLUME:]@SNAPSHOT[/DIRECTORY] [--to SNAPSHOT]",
		Short:   "Print the paths that were added (A), deleted (D) or modified (M) since a snapshot",
		Example: "  blindfs snapshot diff legal:@monday/briefs\n  blindfs snapshot diff @monday --to tuesday",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			earlier, later, err := c.openSnapshotLocation(command.Context(), arguments[0])
			if err == nil && laterName != "" {
				later.volume, err = later.volume.OpenSnapshot(command.Context(), laterName)
			}
			if err != nil {
				return err
			}
			formatName := newNameFormatter(command.OutOrStdout())
			return earlier.volume.Diff(command.Context(), later.volume, earlier.path, func(difference vfs.Difference) error {
				kind := "M"
				if difference.Before == nil {
					kind = "A"
				} else if difference.After == nil {
					kind = "D"
				}
				_, err := fmt.Fprintln(command.OutOrStdout(), kind, formatName(difference.Path))
				return err
			})
		}),
	}
	command.Flags().StringVar(&laterName, "to", "", "compare with the snapshot of this `name` (default: the live volume)")
	return command
}
