package main

import (
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

func newTruncateCommand(app *application) *cobra.Command {
	var size sizeFlag
	var create bool
	command := &cobra.Command{
		Use:     "truncate --size N PATH...",
		Short:   "Shrink a file, or extend it with zeros",
		Example: "  blindfs truncate --size 0 /logs/build.log",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			err := target.volume.Truncate(command.Context(), target.path, int64(size))
			if !create || !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return target.mutateFile(command.Context(), func(file *vfs.File) error { return file.Truncate(int64(size)) })
		}),
	}
	command.Flags().VarP(&size, "size", "s", "new size in bytes")
	command.Flags().BoolVar(&create, "create", false, "create a file that does not exist")
	requireFlags(command, "size")
	return command
}
