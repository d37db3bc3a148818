package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

type fileAuditReport struct {
	Time            time.Time `json:"time"`
	Member          string    `json:"member"`
	Device          string    `json:"device"`
	Action          string    `json:"action"`
	Path            string    `json:"path"`
	RawPath         []byte    `json:"path_base64,omitempty"`
	PreviousPath    string    `json:"previous_path,omitempty"`
	RawPreviousPath []byte    `json:"previous_path_base64,omitempty"`
	Snapshot        string    `json:"snapshot,omitempty"`
	FileID          string    `json:"file_id,omitempty"`
	Caller          string    `json:"caller"`
	EvictedCount    uint64    `json:"evicted_count,omitempty"`
}

func newFileAuditReport(record vfs.FileAuditRecord) fileAuditReport {
	report := fileAuditReport{
		Time: record.Time.UTC(), Member: record.Member, Device: record.Device, Action: record.Action, Caller: record.Principal, EvictedCount: record.EvictedCount,
		Path: record.Path, RawPath: getRawName(record.Path), PreviousPath: record.PreviousPath, RawPreviousPath: getRawName(record.PreviousPath),
	}
	if record.File != (format.FileID{}) {
		report.FileID = record.File.String()
	}
	if record.SnapshotID != 0 {
		report.Snapshot = cmp.Or(record.SnapshotName, fmt.Sprintf("deleted:%d", record.SnapshotID))
	}
	return report
}

func (r fileAuditReport) describeFile() string {
	description := cmp.Or(r.Path, "file "+r.FileID)
	switch {
	case r.EvictedCount > 0:
		return fmt.Sprintf("%d records until then", r.EvictedCount)
	case r.PreviousPath != "":
		return r.PreviousPath + " -> " + description
	case r.Snapshot != "":
		return description + " in @" + r.Snapshot
	}
	return description
}

func newAuditFilesCommand(app *application) *cobra.Command {
	var filter vfs.FileAuditFilter
	var asJSON bool
	command := app.addTrashRun(&cobra.Command{
		Use:   "files [PATH] [--volume V] [--member NAME] [--since TIME] [--json]",
		Short: "Print who has read, changed, renamed or removed a volume's files",
		Long: `Files prints each device's first access of each kind to a file in every hour of the last 90 days, oldest
first. PATH selects a file or a tree, even a removed one. It needs an administrator of the volume.`,
		Example: "  blindfs audit files /brief.txt --volume legal\n  blindfs audit files --volume legal --member bob --since 2026-03-02T00:00:00Z --json",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			target, err := parseLocation(arguments[0])
			switch flag := command.Flag("volume"); {
			case err != nil:
				return err
			case target.snapshotName != "" || flag.Changed && target.volumeName != "":
				return errcode.New(errcode.InvalidArgument, "PATH is %q, expected no snapshot, and no volume beside --volume", arguments[0])
			default:
				filter.Path = target.path
				return flag.Value.Set(cmp.Or(target.volumeName, flag.Value.String()))
			}
		},
	}, func(command *cobra.Command, volume trashVolume, _ []string) error {
		records, err := volume.ReadFileAudit(command.Context(), filter)
		if err != nil {
			return err
		}
		encoder, table := json.NewEncoder(command.OutOrStdout()), newTable(command.OutOrStdout())
		if !asJSON {
			fmt.Fprintln(table, "TIME\tMEMBER\tDEVICE\tACTION\tPATH")
		}
		for _, record := range records {
			if report := newFileAuditReport(record); !asJSON {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", report.Time.Format(time.RFC3339), escapeText(cmp.Or(report.Member, report.Caller)),
					escapeText(cmp.Or(report.Device, "-")), report.Action, escapeText(report.describeFile()))
			} else if err := encoder.Encode(report); err != nil {
				return err
			}
		}
		return table.Flush()
	})
	command.Flags().StringVar(&filter.Member, "member", "", "print only the accesses of the person or member with this `name`")
	command.Flags().TimeVar(&filter.Since, "since", time.Time{}, []string{time.RFC3339}, "print only the records from the hour of this RFC 3339 `time` on")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object per line")
	return command
}
