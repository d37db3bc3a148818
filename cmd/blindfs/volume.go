package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newVolumeCommand(app *application) *cobra.Command {
	var ignoresCase bool
	create := &cobra.Command{
		Use:     "create NAME [--ignore-case]",
		Short:   "Create a volume with its own keys",
		Example: "  blindfs volume create legal\n  blindfs put brief.pdf legal:/brief.pdf",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if ignoresCase {
				return c.CreateVolumeWithFolding(command.Context(), arguments[0], naming.Unicode15)
			}
			return c.CreateVolume(command.Context(), arguments[0])
		}),
	}
	create.Flags().BoolVar(&ignoresCase, "ignore-case", false, "match names regardless of case and Unicode normalization, as on macOS; this is permanent, and earlier releases cannot open the volume")
	var asJSON bool
	list := &cobra.Command{
		Use:     "list [--json]",
		Short:   "Print the names of this device's volumes, or of all for an administrator of the cluster",
		Example: "  blindfs volume list --json",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			formatName := newNameFormatter(command.OutOrStdout())
			reports := []map[string]string{}
			err := c.VisitVolumes(command.Context(), func(volume *wire.Volume) (err error) {
				if asJSON {
					reports = append(reports, map[string]string{"name": volume.Name, "id": fmt.Sprintf("%016x", volume.Id)})
				} else {
					_, err = fmt.Fprintln(command.OutOrStdout(), formatName(volume.Name))
				}
				return err
			})
			if err == nil && asJSON {
				return printJSON(command.OutOrStdout(), reports)
			}
			return err
		}),
	}
	list.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return newParentCommand("volume", "Create, list, rekey and delete volumes", create, list, newRekeyCommand(app), newVolumeDeleteCommand(app),
		newVolumeUndeleteCommand(app), newVolumePurgeCommand(app), newVolumeRepairKeyringCommand(app))
}

func newVolumeDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME [--yes]",
		Short:   "Delete a volume with all its files and keys; it can be undeleted for 7 days",
		Example: "  blindfs volume delete legal",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if err := confirmDestruction(command, fmt.Sprintf("after 7 days, deleting volume %q", arguments[0]), arguments[0]); err != nil {
				return err
			}
			if err := c.DeleteVolume(command.Context(), arguments[0]); err != nil {
				return err
			}
			if volume, err := c.GetDeletedVolume(command.Context(), arguments[0]); err == nil {
				fmt.Fprintln(command.ErrOrStderr(), describeDeletion(volume))
			}
			return nil
		}),
	}
	addConfirmationFlag(command)
	return command
}

func newRekeyCommand(app *application) *cobra.Command {
	var isRotation bool
	command := &cobra.Command{
		Use:   "rekey NAME [--rotate]",
		Short: "Rewrite the data that is sealed under retired keys",
		Long: `Rekey reseals every block, length, name and attribute under the newest key epoch. The volume stays in
use, and contents and modification times do not change. If it is interrupted, run it again: it
skips what is done.`,
		Example: "  blindfs volume rekey legal --rotate",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			if isRotation {
				if err := c.RotateKey(command.Context(), arguments[0]); err != nil {
					return err
				}
			}
			volume, err := c.OpenVolume(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			var progress namespace.RekeyProgress
			describe := func() string {
				return fmt.Sprintf("Resealed %d blocks and %d names and attributes", progress.BlockCount.Load(), progress.ValueCount.Load())
			}
			stop := showStatusLine(command.ErrOrStderr(), describe)
			epoch, err := volume.Rekey(command.Context(), &progress)
			if stop(); err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s. All data is under key epoch %d or later.\n", describe(), epoch)
			}
			if snapshots, _ := volume.ListSnapshots(command.Context()); err == nil && len(snapshots) > 0 {
				_, err = fmt.Fprintf(command.ErrOrStderr(), "Warning: the volume's %d snapshots keep their data under the keys of their time.\n", len(snapshots))
			}
			return err
		}),
	}
	command.Flags().BoolVar(&isRotation, "rotate", false, "first start a new key epoch")
	return command
}
