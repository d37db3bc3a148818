package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// mirroredVolume has neither an instant nor a lag until its first copy is whole.
type mirroredVolume struct {
	Name       string     `json:"name"`
	Instant    *time.Time `json:"instant"`
	LagSeconds *float64   `json:"lag_seconds"`
	IsCopying  bool       `json:"copying"`
	IsDeleted  bool       `json:"deleted"`
	// HasOwnState means that a promotion gives the volume as the cluster had it before a failback.
	HasOwnState bool `json:"own_state,omitempty"`
}

func describeMirrored(volumes []*wire.MirroredVolume, now time.Time) []mirroredVolume {
	described := []mirroredVolume{}
	for _, volume := range volumes {
		row := mirroredVolume{Name: volume.Name, IsCopying: len(volume.Pending) > 0, IsDeleted: volume.IsDeleted}
		if instant := time.Unix(0, volume.InstantNs).UTC(); volume.Checkpoint != nil && volume.InstantNs == 0 {
			row.HasOwnState = true
		} else if volume.Checkpoint != nil {
			row.Instant, row.LagSeconds = &instant, new(float64(max(0, now.Sub(instant).Milliseconds()))/1000)
		}
		if !chain.IsGroupName(volume.Name) {
			described = append(described, row)
		}
	}
	return described
}

func printInstants(output io.Writer, volumes []mirroredVolume, absentText string) error {
	table := newTable(output)
	fmt.Fprintln(table, "VOLUME\tLAG\tINSTANT")
	for _, volume := range volumes {
		switch {
		case volume.HasOwnState:
			fmt.Fprintf(table, "%s\t-\tits own state from before the failback\n", escapeText(volume.Name))
		case volume.Instant == nil:
			fmt.Fprintf(table, "%s\t-\t%s\n", escapeText(volume.Name), absentText)
		default:
			fmt.Fprintf(table, "%s\t%.1fs\t%s\n", escapeText(volume.Name), *volume.LagSeconds, volume.Instant.Format(time.RFC3339Nano))
		}
	}
	return table.Flush()
}

func newMirrorStatusCommand(app *application) *cobra.Command {
	var standbyPath string
	var isJSON bool
	command := &cobra.Command{
		Use:     "status [--standby CONFIG]",
		Short:   "Show the instant of the primary that the standby has of each volume",
		Long:    "Status asks only the standby. A volume's lag is the age of its instant: a promotion loses no earlier change.",
		Example: "  blindfs mirror status --standby standby.toml --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := app.connectStandby(command.Context(), standbyPath)
			if err != nil {
				return err
			}
			defer c.Close()
			volumes, err := mirror.ListVolumes(command.Context(), c.Client)
			if err != nil {
				return err
			}
			site, err := mirror.GetSite(command.Context(), c.Client)
			if err != nil {
				return err
			}
			role, described := strings.ToLower(site.Role.String()), describeMirrored(volumes, time.Unix(0, site.TimeNs))
			if site.Role != wire.Site_STANDBY && site.Role != wire.Site_PROMOTING && site.VolumeCount > 0 {
				return errcode.New(errcode.InvalidArgument, "the cluster is not a standby: its role is %s, in site epoch %d", role, site.Epoch)
			}
			status, err := callCluster(command.Context(), c, wire.GetStatus, &wire.Empty{})
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), map[string]any{
					"role": role, "site_epoch": site.Epoch, "can_promote": site.HasWholeCatalog(), "incomplete_groups": len(status.IncompleteGroups), "volumes": described,
				})
			}
			if err := printInstants(command.OutOrStdout(), described, "no whole copy yet"); err != nil || len(status.IncompleteGroups) == 0 {
				return err
			}
			return errcode.New(errcode.DataMissing, "a promotion may lose files despite these lags: no storage server of the standby is known to have every block of %d placement groups; see 'blindfs status' there", len(status.IncompleteGroups))
		},
	}
	command.Flags().StringVar(&standbyPath, "standby", "", "the standby's configuration `file` (default: as --config)")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
