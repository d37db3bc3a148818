package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newVolumeUndeleteCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "undelete [NAME]",
		Short:   "Undo the deletion of a volume, or list the volumes for which that is possible",
		Example: "  blindfs volume undelete\n  blindfs volume undelete legal",
		Args:    cobra.MaximumNArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if len(arguments) > 0 {
				return c.UndeleteVolume(command.Context(), arguments[0])
			}
			volumes, err := c.ListDeletedVolumes(command.Context())
			for _, volume := range volumes {
				fmt.Fprintln(command.OutOrStdout(), describeDeletion(volume))
			}
			return err
		}),
	}
}

func newVolumePurgeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "purge NAME [--yes]",
		Short:   "Erase a deleted volume and its snapshots now, and free its name; for the volume's administrators",
		Example: "  blindfs volume purge legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := confirmDestruction(command, fmt.Sprintf("purging volume %q", arguments[0]), arguments[0]); err != nil {
				return err
			}
			return c.PurgeVolume(command.Context(), arguments[0])
		}),
	}
	addConfirmationFlag(command)
	return command
}

func describeDeletion(volume *wire.Volume) string {
	return fmt.Sprintf("Volume %q can be undeleted until %s.", volume.Name, time.Unix(volume.PurgeTime, 0).Format(time.RFC3339))
}
