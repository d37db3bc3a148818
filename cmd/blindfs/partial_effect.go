package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
)

// reportPartialEffects keeps command and its descendants from exiting with exitUnavailable, or with the code of a failed
// write to standard output, after one of their steps has taken effect.
func reportPartialEffects(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		reportPartialEffects(subcommand)
	}
	run := command.RunE
	if run == nil {
		return
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, hasEffect := metaclient.TrackEffects(command.Context())
		command.SetContext(ctx)
		err := run(command, arguments)
		if err != nil && hasEffect() && (getExitCode(err) == exitUnavailable || isOutputError(err)) {
			return errors.Join(err, errcode.New(errcode.OutcomeUnknown, "the command may have taken effect in part"))
		}
		return err
	}
}

func isOutputError(err error) bool {
	pathError, isPathError := errors.AsType[*os.PathError](err)
	return isPathError && pathError.Path == os.Stdout.Name()
}
