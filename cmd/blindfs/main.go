// Command blindfs is the client, the servers and the operator's tools of a blindfs cluster.
// docs/commands.md is its reference.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Exit codes. They are part of the command-line contract.
const (
	exitFailure          = 1
	exitUsage            = 2
	exitNotFound         = 3
	exitPermissionDenied = 4
	exitUnavailable      = 5
	exitOutcomeUnknown   = 6
	exitDamaged          = 7
	exitNoSpace          = 8
	exitInterrupted      = 130
)

// errShutdownFailed marks an error that follows a signal, but is not its effect.
var errShutdownFailed = errors.New("shutdown failed")

func main() { os.Exit(runMain()) }

func runMain() int {
	abortOnCrash()
	ctx := newShutdownContext()
	root := newRootCommand()
	hasStarted := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := command.ValidateRequiredFlags()
		hasStarted = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil && !errors.Is(err, errShutdownFailed):
		fmt.Fprintf(os.Stderr, "%s: interrupted\n", command.CommandPath())
		return exitInterrupted
	case !hasStarted:
		lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(err.Error()), "\t", "  "), "\n")
		for index, line := range lines {
			lines[index] = escapeText(line) // A shell's wildcard can pass any file name as a flag.
		}
		fmt.Fprintf(os.Stderr, "%s: %s\nRun '%[1]s --help' for usage.\n", command.CommandPath(), strings.Join(lines, "\n"))
		return exitUsage
	}
	for _, cause := range splitErrors(err) {
		fmt.Fprintf(os.Stderr, "%s: %s\n", command.CommandPath(), escapeText(cause.Error()))
	}
	return getExitCode(err)
}

// limitInterruptDelay is the PreRun of a command that can block on a pipe, which no context interrupts.
func limitInterruptDelay(command *cobra.Command, _ []string) {
	context.AfterFunc(command.Context(), func() {
		time.Sleep(2 * time.Second)
		os.Exit(exitInterrupted)
	})
}

// splitErrors undoes errors.Join.
func splitErrors(err error) (causes []error) {
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok {
		return []error{err}
	}
	for _, cause := range joined.Unwrap() {
		causes = append(causes, splitErrors(cause)...)
	}
	return causes
}

func getExitCode(err error) int {
	switch {
	case errors.Is(err, errShutdownFailed): // The code of its cause could claim that nothing has changed.
		return exitFailure
	case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.DataMissing):
		return exitDamaged
	case errors.Is(err, errcode.OutcomeUnknown):
		return exitOutcomeUnknown
	case errors.Is(err, errcode.Unavailable), errors.Is(err, errcode.Overloaded):
		return exitUnavailable
	case errors.Is(err, fs.ErrPermission):
		return exitPermissionDenied
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errcode.FileDeleted):
		return exitNotFound
	case errors.Is(err, errcode.NoSpace), errors.Is(err, syscall.ENOSPC):
		return exitNoSpace
	case errors.Is(err, errcode.InvalidArgument), errors.Is(err, errcode.TooLarge):
		return exitUsage
	}
	return exitFailure
}
