package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// addConfirmationFlag defines --yes for a command that calls confirmDestruction.
func addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP("yes", "y", false, "confirm the loss of data; required unless standard input is a terminal")
}

// confirmDestruction succeeds if --yes is set, or the user types expectedAnswer on a terminal.
func confirmDestruction(command *cobra.Command, action, expectedAnswer string) error {
	if isConfirmed, err := command.Flags().GetBool("yes"); isConfirmed || err != nil {
		return err
	}
	if !isTerminal(os.Stdin) {
		return errcode.New(errcode.InvalidArgument, "%s cannot be undone, and standard input is not a terminal; confirm with --yes", action)
	}
	fmt.Fprintf(command.ErrOrStderr(), "Warning: %s cannot be undone. Type %q to confirm: ", action, expectedAnswer)
	answers := make(chan string, 1)
	go func() { // No signal interrupts the read.
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case <-command.Context().Done():
		return command.Context().Err()
	case answer := <-answers:
		if answer != expectedAnswer {
			return errcode.New(errcode.InvalidArgument, "the answer is not %q; nothing was changed", expectedAnswer)
		}
		return nil
	}
}
