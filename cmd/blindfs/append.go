package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func newAppendCommand(app *application) *cobra.Command {
	var printOffset bool
	command := &cobra.Command{
		Use:   "append PATH",
		Short: "Append standard input atomically, creating the file if needed",
		Long: `Append appends standard input as one atomic operation, creating the file if needed. The input is
held in memory and is at most 2 GiB.`,
		Example: "  echo 'build finished' | blindfs append /logs/build.log",
		Args:    cobra.ExactArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			data, err := io.ReadAll(io.LimitReader(openInput(command), format.MaxWriteSize+1))
			if err != nil {
				return err
			}
			if int64(len(data)) > format.MaxWriteSize {
				return errcode.New(errcode.TooLarge, "standard input exceeds the %d bytes of an atomic append", int64(format.MaxWriteSize))
			}
			return target.mutateFile(command.Context(), func(file *vfs.File) error {
				offset, err := file.Append(data)
				if err != nil || !printOffset {
					return err
				}
				if _, err := fmt.Fprintln(command.OutOrStdout(), offset); err != nil {
					return errcode.New(errcode.OutcomeUnknown, "appended at offset %d, which was not printed: %v", offset, err)
				}
				return nil
			})
		}),
	}
	command.Flags().BoolVar(&printOffset, "print-offset", false, "print the offset of the appended bytes")
	return command
}
