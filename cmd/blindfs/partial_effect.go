package main

import (
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// reportPartialEffects keeps command and its descendants from exiting with exitUnavailable, or with the code of a failed
// write to standard output, after one of their steps has taken effect.
func (app *application) reportPartialEffects(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		app.reportPartialEffects(subcommand)
	}
	run := command.RunE
	if run == nil {
		return
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if err != nil && app.hasEffect() && (getExitCode(err) == exitUnavailable || isOutputError(err)) {
			return errors.Join(err, errcode.New(errcode.OutcomeUnknown, "the command may have taken effect in part"))
		}
		return err
	}
}

func isOutputError(err error) bool {
	pathError, isPathError := errors.AsType[*os.PathError](err)
	return isPathError && pathError.Path == os.Stdout.Name()
}

// trackEffects adds a part of the command that can report whether one of its steps has taken effect.
func (app *application) trackEffects(hasEffect func() bool) {
	app.effectSources = append(app.effectSources, hasEffect)
}

// recordEffect notes that a step of the command has taken effect.
func (app *application) recordEffect() { app.hasRecordedEffect = true }

func (app *application) hasEffect() bool {
	return app.hasRecordedEffect || slices.ContainsFunc(app.effectSources, func(hasEffect func() bool) bool { return hasEffect() })
}
