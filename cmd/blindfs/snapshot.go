package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newSnapshotCommand(app *application) *cobra.Command {
	command := newParentCommand("snapshot", "Keep earlier states of a volume, and restore files from them",
		newSnapshotCreateCommand(app), newSnapshotListCommand(app), newSnapshotDiffCommand(app), newSnapshotRestoreCommand(app),
		newSnapshotScheduleCommand(app), newSnapshotDeleteCommand(app))
	command.Long = "A snapshot is a whole volume at one instant. Commands that read accept @SNAPSHOT/dir/file\nand VOLUME:@SNAPSHOT/dir/file as a PATH."
	return command
}

// snapshotCatalog administers the snapshots of one volume, which needs none of its keys.
type snapshotCatalog struct {
	*client.Client
	volume     uint64
	volumeName string
}

// addCatalogRun gives command the flag --volume, and a body that needs that volume's catalog.
func (app *application) addCatalogRun(command *cobra.Command, run func(*cobra.Command, snapshotCatalog, []string) error) *cobra.Command {
	name := command.Flags().String("volume", "", "`name` of the volume (default: as configured)")
	command.RunE = app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
		volume, err := callCluster(command.Context(), c, wire.GetVolume, &wire.GetVolumeRequest{Name: cmp.Or(*name, c.defaultVolume), AfterEpoch: math.MaxUint32})
		if err != nil {
			return err
		}
		return run(command, snapshotCatalog{c.Client, volume.Id, volume.Name}, arguments)
	})
	return command
}

func (c snapshotCatalog) getReference(ctx context.Context, name string) (*wire.SnapshotReference, *wire.LegalHold, error) {
	info, err := c.GetSnapshot(ctx, c.volume, name)
	return &wire.SnapshotReference{Volume: c.volume, Name: name, Id: info.GetId()}, info.GetHold(), err
}

func newSnapshotCreateCommand(app *application) *cobra.Command {
	return app.addCatalogRun(&cobra.Command{
		Use:     "create [NAME] [--volume V]",
		Short:   "Create a snapshot and print its name, which is the time by default",
		Example: "  blindfs snapshot create before-cleanup --volume legal",
		Args:    cobra.MaximumNArgs(1),
	}, func(command *cobra.Command, c snapshotCatalog, arguments []string) error {
		request := &wire.CreateSnapshotRequest{Volume: c.volume, Name: time.Now().UTC().Format("2006-01-02T150405Z"), Token: rand.Uint64()}
		if len(arguments) > 0 {
			request.Name = arguments[0]
		}
		_, err := session.CallCluster(command.Context(), c.Client.Client, wire.CreateSnapshot, request)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), escapeText(request.Name))
		}
		return err
	})
}

func newSnapshotDeleteCommand(app *application) *cobra.Command {
	command := app.addCatalogRun(&cobra.Command{
		Use:     "delete NAME [--volume V] [--yes]",
		Short:   "Delete a snapshot, and erase the data that only it has",
		Example: "  blindfs snapshot delete before-cleanup --volume legal",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, c snapshotCatalog, arguments []string) error {
		reference, _, err := c.getReference(command.Context(), arguments[0])
		if err == nil {
			err = confirmDestruction(command, fmt.Sprintf("deleting snapshot %q", arguments[0]), arguments[0])
		}
		if err == nil {
			err = c.DeleteSnapshot(command.Context(), reference)
		}
		return err
	})
	addConfirmationFlag(command)
	return command
}

func newSnapshotScheduleCommand(app *application) *cobra.Command {
	var interval time.Duration
	var keepCount uint32
	buildSchedule := func(volume uint64) (*wire.SnapshotSchedule, error) {
		if interval <= 0 || interval%time.Minute != 0 || interval/time.Second > math.MaxUint32 {
			return nil, errcode.New(errcode.InvalidArgument, "--every is %v, expected a positive number of minutes", interval)
		}
		return &wire.SnapshotSchedule{Volume: volume, IntervalSeconds: uint32(interval / time.Second), KeepCount: keepCount}, nil
	}
	command := app.addCatalogRun(&cobra.Command{
		Use:   "schedule --every INTERVAL --keep COUNT [--volume V | --new-volumes]",
		Short: "Have the servers create snapshots, and delete old ones",
		Long: `Schedule sets the volume's schedule of one interval; a volume can have several. The servers create a
snapshot now and once in every interval, and then delete all but the newest COUNT that have no legal hold.
--keep 0 removes the schedule and leaves its snapshots.

--new-volumes sets the one schedule that each volume gets at its creation, which 'blindfs status' shows.`,
		Example: "  blindfs snapshot schedule --every 1h --keep 48\n  blindfs snapshot schedule --every 24h --keep 90",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, c snapshotCatalog, _ []string) error {
		schedule, err := buildSchedule(c.volume)
		if err != nil {
			return err
		}
		return c.SetSnapshotSchedule(command.Context(), schedule)
	})
	command.Flags().DurationVar(&interval, "every", 0, "`interval` between snapshots, such as 15m or 24h")
	command.Flags().Uint32Var(&keepCount, "keep", 0, "`number` of snapshots to keep")
	isDefault, runForVolume := command.Flags().Bool("new-volumes", false, "set the schedule of all volumes that are created from now on"), command.RunE
	command.MarkFlagsMutuallyExclusive("volume", "new-volumes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*isDefault {
			return runForVolume(command, arguments)
		}
		return app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			schedule, err := buildSchedule(0)
			if err = cmp.Or(err, c.RequireMetaFeatureLevel(command.Context(), format.FeatureLevel3, "a schedule for new volumes")); err == nil {
				_, err = session.CallCluster(command.Context(), c.Client.Client, wire.SetDefaultSchedule, schedule)
			}
			return err
		})(command, arguments)
	}
	requireFlags(command, "every", "keep")
	return command
}

// catalogReport is the JSON form of wire.ListSnapshotsResponse.
type catalogReport struct {
	Snapshots     []snapshotReport `json:"snapshots"`
	Schedules     []scheduleReport `json:"schedules"`
	RetainedBytes uint64           `json:"retained_bytes"`
}

type snapshotReport struct {
	Name string      `json:"name"`
	Time time.Time   `json:"time"`
	Hold *holdReport `json:"hold,omitempty"`
}

type holdReport struct {
	Reason            string    `json:"reason"`
	Time              time.Time `json:"time"`
	PlacedBy          string    `json:"placed_by"`
	ReleaseApprovedBy string    `json:"release_approved_by,omitempty"`
}

type scheduleReport struct {
	IntervalSeconds uint32    `json:"interval_seconds"`
	KeepCount       uint32    `json:"keep_count"`
	NextTime        time.Time `json:"next_time"`
}

func (c snapshotCatalog) getReport(ctx context.Context) (*catalogReport, error) {
	listing, err := session.CallCluster(ctx, c.Client.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: c.volume})
	if err != nil {
		return nil, err
	}
	report := &catalogReport{[]snapshotReport{}, []scheduleReport{}, listing.RetainedBlocks * format.BlockSize}
	for _, info := range listing.Snapshots {
		entry := snapshotReport{Name: info.Name, Time: time.Unix(0, info.TimeNs)}
		if hold := info.Hold; hold != nil {
			entry.Hold = &holdReport{hold.Reason, time.Unix(0, hold.TimeNs), hold.PlacedBy, hold.ReleaseApprovedBy}
		}
		report.Snapshots = append(report.Snapshots, entry)
	}
	for _, schedule := range listing.Schedules {
		report.Schedules = append(report.Schedules, scheduleReport{schedule.IntervalSeconds, schedule.KeepCount, time.Unix(schedule.DueTime, 0)})
	}
	return report, nil
}

func newSnapshotListCommand(app *application) *cobra.Command {
	var asJSON bool
	command := app.addCatalogRun(&cobra.Command{
		Use:     "list [--volume V] [--json]",
		Short:   "Print the snapshots and schedules of a volume, and the space that they retain",
		Example: "  blindfs snapshot list --volume legal",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, c snapshotCatalog, _ []string) error {
		report, err := c.getReport(command.Context())
		if err != nil {
			return err
		}
		if asJSON {
			return printJSON(command.OutOrStdout(), report)
		}
		return printCatalog(command.OutOrStdout(), report)
	})
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func printCatalog(output io.Writer, report *catalogReport) error {
	table := newTable(output)
	fmt.Fprintln(table, "NAME\tCREATED\tLEGAL HOLD")
	for _, entry := range report.Snapshots {
		fmt.Fprintf(table, "%s\t%s\t%s\n", escapeText(entry.Name), entry.Time.Format(time.RFC3339), escapeText(cmp.Or(entry.Hold, &holdReport{Reason: "-"}).Reason))
	}
	fmt.Fprintf(table, "\nSnapshots retain %s that the live files no longer have.\n", formatBytes(report.RetainedBytes))
	for _, schedule := range report.Schedules {
		fmt.Fprintf(table, "Schedule: every %v, keep %d, next at %s.\n", time.Duration(schedule.IntervalSeconds)*time.Second, schedule.KeepCount, schedule.NextTime.Format(time.RFC3339))
	}
	return table.Flush()
}
