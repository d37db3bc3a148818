package main

import "github.com/spf13/cobra"

func newMkdirCommand(app *application) *cobra.Command {
	var createsParents bool
	command := &cobra.Command{
		Use:     "mkdir [-p] PATH...",
		Short:   "Create directories",
		Example: "  blindfs mkdir -p /projects/2027/plans",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			if createsParents {
				return target.volume.MkdirAll(command.Context(), target.path, 0o755)
			}
			return target.volume.Mkdir(command.Context(), target.path, 0o755)
		}),
	}
	command.Flags().BoolVarP(&createsParents, "parents", "p", false, "create missing parents, and accept an existing directory")
	return command
}
