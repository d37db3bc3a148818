package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func newCatCommand(app *application) *cobra.Command {
	var offset, length sizeFlag
	var allowsIncomplete bool
	command := &cobra.Command{
		Use:     "cat [--offset N] [--length N] [--incomplete] PATH...",
		Short:   "Print bytes from one generation of a file",
		Example: "  blindfs cat --offset 1MiB --length 100 /mail/inbox",
		Args:    cobra.MinimumNArgs(1),
		PreRun:  limitInterruptDelay,
		RunE: app.withLocations(func(command *cobra.Command, source location) error {
			if !command.Flags().Changed("length") {
				length = format.MaxFileSize
			}
			file, err := source.volume.Open(command.Context(), source.path)
			if allowsIncomplete && errors.Is(err, errcode.DataMissing) {
				return source.volume.CopyIncomplete(command.Context(), source.path, command.OutOrStdout(), int64(offset), int64(length))
			}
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
	command.Flags().BoolVar(&allowsIncomplete, "incomplete", false, "also print a file that has lost commits in a force-rejoin, as it was before them")
	return command
}
