package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/wire"
)

func newVolumeCommand(app *application) *cobra.Command {
	create := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a volume with its own keys",
		Example: "  blindfs volume create legal\n  blindfs put brief.pdf legal:/brief.pdf",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.CreateVolume(command.Context(), arguments[0])
		}),
	}
	list := &cobra.Command{
		Use:   "list",
		Short: "Print the names of all volumes",
		Args:  cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			formatName := newNameFormatter(command.OutOrStdout())
			return c.visitVolumes(command.Context(), func(volume *wire.Volume) error {
				_, err := fmt.Fprintln(command.OutOrStdout(), formatName(volume.Name))
				return err
			})
		}),
	}
	return newParentCommand("volume", "Create and list volumes", create, list)
}

// visitVolumes calls visit for each volume, in the order of their names.
func (c *connection) visitVolumes(ctx context.Context, visit func(*wire.Volume) error) error {
	for request := (&wire.ListVolumesRequest{}); ; {
		page, err := callCluster(ctx, c, wire.ListVolumes, request)
		if err != nil || len(page.Volumes) == 0 {
			return err
		}
		for _, volume := range page.Volumes {
			if err := visit(volume); err != nil {
				return err
			}
			request.After = volume.Name
		}
	}
}
