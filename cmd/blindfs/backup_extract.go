package main

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newBackupExtractCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "extract FILE SOURCE PATH [--yes]",
		Short: "Decrypt a file or tree of a backup, and copy it to PATH",
		Long: `Extract copies SOURCE, a path in the backup, with its holes, links, modes, owners, times and extended
attributes. It needs the keys of a member of the backup's volume. PATH can be in any volume, whose members
can then read the copy. If PATH exists, it asks first, and then replaces each file that differs, atomically.
If it is interrupted, run it again.`,
		Example: "  blindfs backup extract legal.backup /briefs legal:/briefs-recovered",
		Args:    cobra.ExactArgs(3),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if info, err := os.Stat(arguments[0]); arguments[0] == "-" || err == nil && !info.Mode().IsRegular() {
				return errcode.New(errcode.InvalidArgument, "%s is not a regular file; extract needs random access", arguments[0])
			}
			input, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			volume, targetPath, wasAsked, err := openExtractionTarget(command, c, arguments[2])
			if err != nil {
				return err
			}
			archive, err := backup.OpenArchive(command.Context(), c.Client, input)
			if err != nil {
				return err
			}
			defer archive.Close()
			return archive.Extract(command.Context(), arguments[1], volume, targetPath, isReplacementConfirmed(command, wasAsked))
		}),
	}
	addConfirmationFlag(command)
	return command
}

// openExtractionTarget refuses a target, or asks about it, before the backup is read.
func openExtractionTarget(command *cobra.Command, c *connection, argument string) (volume *client.Volume, path string, wasAsked bool, err error) {
	parsed, err := parseLocation(argument)
	if err != nil {
		return nil, "", false, err
	}
	if parsed.snapshotName != "" {
		return nil, "", false, errcode.New(errcode.PermissionDenied, "snapshot %q is read-only", parsed.snapshotName)
	}
	if volume, err = c.OpenVolume(command.Context(), cmp.Or(parsed.volumeName, c.defaultVolume)); err != nil {
		return nil, "", false, err
	}
	target, err := backup.ResolveTarget(command.Context(), volume, parsed.path)
	if err = cmp.Or(err, volume.CheckWritable(command.Context())); err == nil && target.Exists {
		err = confirmReplacement(command, parsed.path, "yes")
	}
	return volume, parsed.path, target.Exists, err
}
