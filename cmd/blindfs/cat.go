package main

import (
	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func newCatCommand(app *application) *cobra.Command {
	var offset, length sizeFlag
	command := &cobra.Command{
		Use:     "cat [--offset N] [--length N] PATH...",
		Short:   "Print bytes from one generation of a file",
		Example: "  blindfs cat --offset 1MiB --length 100 /mail/inbox",
		Args:    cobra.MinimumNArgs(1),
		PreRun:  limitInterruptDelay,
		RunE: app.withLocations(func(command *cobra.Command, source location) error {
			if !command.Flags().Changed("length") {
				length = format.MaxFileSize
			}
			file, err := source.volume.Open(command.Context(), source.path)
			if err != nil {
				return err
			}
			defer file.Close()
			snapshot, err := file.Pin()
			if err != nil {
				return err
			}
			defer snapshot.Close()
			_, err = snapshot.WriteRangeTo(command.OutOrStdout(), int64(offset), int64(length))
			return err
		}),
	}
	command.Flags().Var(&offset, "offset", "first byte to print")
	command.Flags().Var(&length, "length", "most bytes to print (default: to the end)")
	return command
}
