package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/member"
)

func newPersonCommand(app *application) *cobra.Command {
	return newParentCommand("person", "Manage a person's devices in all volumes", newPersonDisableCommand(app))
}

func newPersonDisableCommand(app *application) *cobra.Command {
	var options member.DisableOptions
	command := &cobra.Command{
		Use:   "disable NAME [--device D]",
		Short: "End the access of a person or of one device to every volume, for good; needs no key",
		Long: `Disable acts on each device that has this member name in any volume. It returns once every server refuses
them, and refuses new data under each key that they hold. The next writer of each volume replaces its key.`,
		Example: "  blindfs person disable alice\n  blindfs person disable bob --device laptop",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := checkDeviceFlag(command, options.Device); err != nil {
				return err
			}
			devices, err := c.Disable(command.Context(), arguments[0], options)
			for _, device := range devices {
				fmt.Fprintf(command.OutOrStdout(), "Device %q of %q is disabled: %v\n", device.Name, device.MemberName, device.Fingerprint())
			}
			return err
		}),
	}
	command.Flags().StringVar(&options.Device, "device", "", "`name` or fingerprint of the one device to disable (default: all, and open invitations)")
	return command
}
