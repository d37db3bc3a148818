package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// addConfirmationFlag defines --yes for a command that calls confirmAction.
func addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation; required unless standard input is a terminal")
}

// confirmDestruction is confirmAction for an irreversible action.
func confirmDestruction(command *cobra.Command, action, expectedAnswer string) error {
	return confirmAction(command, action+" cannot be undone", expectedAnswer)
}

// confirmReplacement is confirmAction for a restore onto targetPath, which exists.
func confirmReplacement(command *cobra.Command, targetPath, expectedAnswer string) error {
	return confirmAction(command, fmt.Sprintf("the files that differ at %q will be replaced, and moved to the trash if it is enabled", targetPath), expectedAnswer)
}

// confirmAction succeeds if --yes is set, or the user reads warning and types expectedAnswer on a terminal.
func confirmAction(command *cobra.Command, warning, expectedAnswer string) error {
	if isConfirmed, err := command.Flags().GetBool("yes"); isConfirmed || err != nil {
		return err
	}
	if !isTerminal(os.Stdin) {
		return errcode.New(errcode.InvalidArgument, "%s; standard input is not a terminal, so confirm with --yes", warning)
	}
	fmt.Fprintf(command.ErrOrStderr(), "Warning: %s. Type %q to confirm: ", warning, expectedAnswer)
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
