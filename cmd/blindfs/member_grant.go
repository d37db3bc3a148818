package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/chain"
)

func newGrantCommand(app *application) *cobra.Command {
	var volume, roleName, person, group string
	command := &cobra.Command{
		Use:     "grant --person NAME|--group G --volume V --role reader|writer|admin",
		Short:   "Give an enrolled person or a group a role in a volume",
		Long:    "Grant includes devices and people that are added later. A group can be a reader or a writer.",
		Example: "  blindfs member grant --group litigation --volume legal --role writer\n  blindfs member grant --person alice --volume legal --role admin",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			role, err := chain.ParseRole(roleName)
			if err != nil {
				return err
			}
			if command.Flags().Changed("group") {
				return c.GrantGroup(command.Context(), volume, group, role)
			}
			return c.GrantPerson(command.Context(), volume, person, role)
		}),
	}
	addVolumeFlag(command, &volume)
	command.Flags().StringVar(&roleName, "role", "", "reader, writer or admin")
	command.Flags().StringVar(&person, "person", "", "`name` of the person")
	command.Flags().StringVar(&group, "group", "", "`name` of the group")
	command.MarkFlagsOneRequired("person", "group")
	command.MarkFlagsMutuallyExclusive("person", "group")
	requireFlags(command, "volume", "role")
	return command
}

func newDenyCommand(app *application) *cobra.Command {
	var volume string
	var approved approvedDeviceCheck
	command := &cobra.Command{
		Use:   "deny NAME --volume V",
		Short: "Keep a person from a volume, whatever they or their groups are granted: an ethical wall",
		Long: `Deny returns once every server refuses the person, and accepts new data only under a key that neither the
person nor any group has. Data written earlier stays under the old keys until 'volume rekey'.`,
		Example: "  blindfs member deny alice --volume legal\n  blindfs volume rekey legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			groups, err := c.Deny(command.Context(), volume, arguments[0])
			if err != nil {
				return err
			}
			if len(groups) > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: %q administers %q, and can no longer add people there. Check whom they have added.\n", arguments[0], groups)
			}
			devices, err := c.ListDevicesApprovedBy(command.Context(), volume, arguments[0])
			for _, device := range devices {
				approved.reportDevice(command, arguments[0], device, volume)
			}
			return errors.Join(err, approved.checkKept(arguments[0]))
		}),
	}
	approved.addFlag(command)
	addVolumeFlag(command, &volume)
	requireFlags(command, "volume")
	return command
}

func newAllowCommand(app *application) *cobra.Command {
	var volume string
	command := &cobra.Command{
		Use:     "allow NAME --volume V",
		Short:   "End a wall; the person's groups give access again, also to the data written meanwhile",
		Example: "  blindfs member allow alice --volume legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return c.Allow(command.Context(), volume, arguments[0])
		}),
	}
	addVolumeFlag(command, &volume)
	requireFlags(command, "volume")
	return command
}
