package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/frontend/tail"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newTailCommand(app *application) *cobra.Command {
	var lineCount uint
	var follows bool
	var interval time.Duration
	command := &cobra.Command{
		Use:   "tail [-f] [-n LINES] PATH",
		Short: "Print the last lines of a file, and follow it as it grows",
		Long: `Tail prints the last lines of a file. With -f it then prints what is appended, until SIGINT or SIGTERM.
It follows the name through truncation, replacement and outages, and reports each on standard error.`,
		Example: "  blindfs tail -n 100 /logs/build.log\n  blindfs tail -f /logs/build.log",
		Args:    cobra.ExactArgs(1),
		PreRun:  limitInterruptDelay,
		RunE: app.withLocations(func(command *cobra.Command, source location) error {
			if interval <= 0 {
				return errcode.New(errcode.InvalidArgument, "--interval is %v, expected a positive duration", interval)
			}
			follower, err := tail.Start(command.Context(), source.volume, source.path, lineCount, command.OutOrStdout(), func(event string) {
				fmt.Fprintf(command.ErrOrStderr(), "%s: %s\n", command.CommandPath(), escapeText(source.path+": "+event))
			})
			if err != nil {
				return err
			}
			defer follower.Close()
			if !follows {
				return nil
			}
			return follower.Follow(command.Context(), interval)
		}),
	}
	command.Flags().UintVarP(&lineCount, "lines", "n", 10, "number of lines to print first")
	command.Flags().BoolVarP(&follows, "follow", "f", false, "keep printing what is appended")
	command.Flags().DurationVar(&interval, "interval", 250*time.Millisecond, "time between two polls")
	return command
}
