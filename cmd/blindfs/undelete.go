package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newVolumeUndeleteCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "undelete [NAME]",
		Short:   "Undo the deletion of a volume with snapshots, or list the volumes for which that is possible",
		Example: "  blindfs volume undelete\n  blindfs volume undelete legal",
		Args:    cobra.MaximumNArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if len(arguments) > 0 {
				return c.endDeletion(command.Context(), arguments[0], false)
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
		Short:   "Erase a deleted volume and its snapshots now, and free its name",
		Example: "  blindfs volume purge legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := confirmDestruction(command, fmt.Sprintf("purging volume %q", arguments[0]), arguments[0]); err != nil {
				return err
			}
			return c.endDeletion(command.Context(), arguments[0], true)
		}),
	}
	addConfirmationFlag(command)
	return command
}

func describeDeletion(volume *wire.Volume) string {
	return fmt.Sprintf("Volume %q can be undeleted until %s.", volume.Name, time.Unix(volume.PurgeTime, 0).Format(time.RFC3339))
}

func (c *connection) getDeletedVolume(ctx context.Context, name string) (*wire.Volume, error) {
	volumes, err := c.ListDeletedVolumes(ctx)
	if err != nil {
		return nil, err
	}
	for _, volume := range volumes {
		if volume.Name == name {
			return volume, nil
		}
	}
	return nil, errcode.New(errcode.NotFound, "no deleted volume %q awaits its purge", name)
}

func (c *connection) endDeletion(ctx context.Context, name string, purges bool) error {
	volume, err := c.getDeletedVolume(ctx, name)
	if err == nil {
		_, err = callCluster(ctx, c, wire.EndDeletion, &wire.EndDeletionRequest{Volume: volume.Id, PurgeTime: volume.PurgeTime, Purge: purges})
	}
	return err
}
