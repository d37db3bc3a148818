package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type connectedDeviceReport struct {
	Member       string `json:"member"`
	Device       string `json:"device"`
	Principal    string `json:"principal"`
	SessionCount uint64 `json:"sessions"`
}

func newDevicesCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "devices [--json]",
		Short: "List the connected devices",
		Long: `Devices lists who has a session, for an administrator of the cluster or an operator. A client opens its session at its
first change, lock or open file, and keeps it until it exits or stops answering.`,
		Example: "  blindfs devices",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			if err := c.RequireMetaFeatureLevel(command.Context(), format.FeatureLevel3, "listing devices"); err != nil {
				return err
			}
			reports := []connectedDeviceReport{}
			for request, hasMore := (&wire.PageRequest{}), true; hasMore; hasMore = len(request.PageToken) > 0 {
				page, err := callCluster(command.Context(), c, wire.ListConnectedDevices, request)
				if err != nil {
					return err
				}
				for _, device := range page.Devices {
					reports = append(reports, connectedDeviceReport{cmp.Or(device.MemberName, device.Principal), device.DeviceName, device.Principal, device.SessionCount})
				}
				request.PageToken = page.NextPageToken
			}
			slices.SortStableFunc(reports, func(a, b connectedDeviceReport) int {
				return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.Device, b.Device))
			})
			if asJSON {
				return printJSON(command.OutOrStdout(), reports)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "NAME\tDEVICE\tSESSIONS")
			for _, report := range reports {
				fmt.Fprintf(table, "%s\t%s\t%d\n", escapeText(report.Member), escapeText(cmp.Or(report.Device, "-")), report.SessionCount)
			}
			return table.Flush()
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
