package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newHoldCommand(app *application) *cobra.Command {
	return newParentCommand("hold", "Keep a snapshot and its volume from being deleted", newHoldPlaceCommand(app), newHoldListCommand(app), newHoldReleaseCommand(app))
}

func newHoldPlaceCommand(app *application) *cobra.Command {
	var reason string
	command := app.addCatalogRun(&cobra.Command{
		Use:     "place SNAPSHOT --reason TEXT [--volume V]",
		Short:   "Place a legal hold, which only two administrators together can release",
		Example: "  blindfs snapshot create discovery --volume legal\n  blindfs hold place discovery --reason 'case 27-114' --volume legal",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, c snapshotCatalog, arguments []string) error {
		reference, _, err := c.getReference(command.Context(), arguments[0])
		if err == nil {
			_, err = session.CallCluster(command.Context(), c.Client.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: reason})
		}
		if err == nil {
			err = c.SupersedeRenewals(command.Context(), c.volumeName)
		}
		return err
	})
	command.Flags().StringVar(&reason, "reason", "", "`text` for listings and the audit log; it is not encrypted")
	requireFlags(command, "reason")
	return command
}

func newHoldListCommand(app *application) *cobra.Command {
	var asJSON bool
	command := app.addCatalogRun(&cobra.Command{
		Use:     "list [--volume V] [--json]",
		Short:   "Print the legal holds of a volume",
		Example: "  blindfs hold list --volume legal",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, c snapshotCatalog, _ []string) error {
		report, err := c.getReport(command.Context())
		if err != nil {
			return err
		}
		held := slices.DeleteFunc(report.Snapshots, func(entry snapshotReport) bool { return entry.Hold == nil })
		if asJSON {
			return printJSON(command.OutOrStdout(), held)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "SNAPSHOT\tREASON\tPLACED\tPLACED BY\tRELEASE APPROVED BY")
		for _, entry := range held {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", escapeText(entry.Name), escapeText(entry.Hold.Reason), entry.Hold.Time.Format(time.RFC3339),
				escapeText(entry.Hold.PlacedBy), escapeText(cmp.Or(entry.Hold.ReleaseApprovedBy, "-")))
		}
		return table.Flush()
	})
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newHoldReleaseCommand(app *application) *cobra.Command {
	return app.addCatalogRun(&cobra.Command{
		Use:   "release SNAPSHOT [--volume V]",
		Short: "Approve the release of a legal hold; the second administrator's approval releases it",
		Long: `Release needs two different administrators, who each run it. Those who administered the volume when the
hold was placed count, and so do 'admin', the results of 'recover', and operators named after an enrolled person.`,
		Example: "  blindfs hold release discovery --volume legal",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, c snapshotCatalog, arguments []string) error {
		reference, hold, err := c.getReference(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if hold == nil {
			return errcode.New(errcode.NotFound, "snapshot %q has no legal hold", reference.Name)
		}
		info, err := c.ApproveRelease(command.Context(), reference, hold.Id)
		if err != nil {
			return err
		}
		message := "The hold is released."
		if info.Hold != nil {
			message = "Your approval is recorded. The hold stays until another administrator approves."
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	})
}
