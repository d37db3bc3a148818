package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newVolumeRepairKeyringCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "repair-keyring NAME [--yes]",
		Short: "Void a writer's false renewal of the key, which keeps the members from opening the volume",
		Long: `Repair-keyring continues from the newest key that this administrator can decrypt. Whatever was written under
a later key becomes unreadable, in snapshots too. So first try 'volume rekey --rotate' on each other
administrator's device, which loses nothing. 'blindfs audit' names the writer.`,
		Example: "  blindfs volume repair-keyring legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := confirmDestruction(command, fmt.Sprintf("voiding the last keys of volume %q", arguments[0]), arguments[0]); err != nil {
				return err
			}
			return c.RepairKeyring(command.Context(), arguments[0])
		}),
	}
	addConfirmationFlag(command)
	return command
}
