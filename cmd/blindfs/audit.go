package main

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newAuditCommand(app *application) *cobra.Command {
	var sequence uint64
	var volume string
	var asJSON bool
	command := &cobra.Command{
		Use:   "audit [--volume V] [--after SEQUENCE] [--json]",
		Short: "Print the log of changes to volumes, members, key epochs, snapshots, holds and the trash",
		Long: `Audit prints the cluster's replicated audit log, oldest first, one entry per line. An entry is stored
in the same atomic step as its change or, for the trash, just before it.`,
		Example: "  blindfs audit --volume legal\n  blindfs audit --json --after 1200",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			options := &slog.HandlerOptions{ReplaceAttr: formatAuditAttribute}
			var handler slog.Handler = slog.NewTextHandler(command.OutOrStdout(), options)
			if asJSON {
				handler = slog.NewJSONHandler(command.OutOrStdout(), options)
			}
			for {
				page, err := callCluster(command.Context(), c, wire.ReadAudit, &wire.ReadAuditRequest{AfterSequence: sequence})
				if err != nil || len(page.Entries) == 0 {
					return err
				}
				for _, entry := range page.Entries {
					if sequence = entry.Sequence; volume != "" && volume != entry.VolumeName {
						continue
					}
					if err := handler.Handle(command.Context(), newAuditRecord(entry)); err != nil {
						return err
					}
				}
			}
		}),
	}
	command.Flags().StringVar(&volume, "volume", "", "print only the entries of the volume with this `name`")
	command.Flags().Uint64Var(&sequence, "after", 0, "start after the entry with this `sequence` number")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object per line")
	command.AddCommand(newAuditFilesCommand(app))
	return command
}

func newAuditRecord(entry *wire.AuditEntry) slog.Record {
	record := slog.NewRecord(time.Unix(0, entry.TimeNs).UTC(), slog.LevelInfo, "", 0)
	record.Add("sequence", entry.Sequence, "action", strings.ToLower(entry.Action.String()), "volume", entry.VolumeName,
		"member", entry.MemberName, "device", entry.DeviceName, "snapshot", entry.SnapshotName, "hold", entry.HoldReason, "detail", entry.Detail)
	if entry.Schedule != nil {
		record.Add("interval_seconds", entry.Schedule.IntervalSeconds, "keep_count", entry.Schedule.KeepCount)
	}
	if entry.Role != wire.Role_NONE {
		record.Add("role", chain.FormatRole(entry.Role))
	}
	if entry.KeyEpoch != 0 {
		record.Add("key_epoch", entry.KeyEpoch)
	}
	record.Add("caller_member", entry.CallerMember, "caller", entry.Caller, "device_key", hex.EncodeToString(entry.DeviceKey))
	if entry.Volume != 0 {
		record.Add("volume_id", fmt.Sprintf("%016x", entry.Volume))
	}
	return record
}

// formatAuditAttribute drops the level and the empty strings.
func formatAuditAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.LevelKey || attribute.Value.String() == "" {
		return slog.Attr{}
	}
	return attribute
}
