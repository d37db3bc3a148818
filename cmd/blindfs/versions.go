package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

type versionReport struct {
	IsCurrent       bool      `json:"current"`
	Snapshots       []string  `json:"snapshots,omitempty"`
	TrashID         uint64    `json:"trash_id,omitempty"`
	ModifyTime      time.Time `json:"modify_time"`
	Size            int64     `json:"size"`
	AreContentsLost bool      `json:"contents_lost,omitempty"`
}

// describeLocations names the newest snapshot of several.
func (r versionReport) describeLocations() string {
	var locations []string
	if r.IsCurrent {
		locations = append(locations, "current")
	}
	if r.TrashID != 0 {
		locations = append(locations, fmt.Sprint("trash ", r.TrashID))
	}
	if count := len(r.Snapshots); count == 1 {
		locations = append(locations, "@"+r.Snapshots[0])
	} else if count > 1 {
		locations = append(locations, fmt.Sprintf("@%s and %d earlier", r.Snapshots[count-1], count-1))
	}
	return escapeText(strings.Join(locations, ", "))
}

func newVersionsCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "versions [--json] PATH",
		Short: "List the versions of a file in snapshots and the trash",
		Long: `Versions lists each different file that PATH has now, in a snapshot or in the trash, newest first. It follows the path,
and not a renamed file. Get one back with 'blindfs cp @SNAPSHOT/path' or 'blindfs trash restore ID'.`,
		Example: "  blindfs versions acme:/brief.txt",
		Args:    cobra.ExactArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			if target.snapshotName != "" {
				return errcode.New(errcode.InvalidArgument, "PATH names snapshot %q, expected the volume itself", target.snapshotName)
			}
			versions, err := target.volume.ListVersions(command.Context(), target.path)
			if err != nil {
				return err
			}
			reports := make([]versionReport, len(versions))
			for index, v := range versions {
				reports[index] = versionReport{v.IsCurrent, v.SnapshotNames, v.TrashID, v.ModifyTime.UTC(), v.Size, v.AreContentsLost}
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), reports)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "MODIFIED\tSIZE\tWHERE")
			for _, report := range reports {
				size := formatBytes(report.Size)
				if report.AreContentsLost {
					size = "lost"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\n", report.ModifyTime.Format(time.RFC3339), size, report.describeLocations())
			}
			return table.Flush()
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON, with all snapshots of each version")
	return command
}
