package main

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newTrashCommand(app *application) *cobra.Command {
	command := newParentCommand("trash", "List, restore and erase removed or replaced files",
		newTrashListCommand(app), newTrashRestoreCommand(app), newTrashPurgeCommand(app), newTrashPolicyCommand(app))
	command.Long = "Every file that is removed or replaced stays in its volume's trash, for 7 days by default.\nBytes that are truncated or overwritten in place do not."
	return command
}

// trashVolume is the volume that --volume selects.
type trashVolume struct {
	*vfs.Volume
	name string
}

// addTrashRun gives command the flag --volume, and a body that needs that volume.
func (app *application) addTrashRun(command *cobra.Command, run func(*cobra.Command, trashVolume, []string) error) *cobra.Command {
	flag := command.Flags().String("volume", "", "`name` of the volume (default: as configured)")
	command.RunE = app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
		name := cmp.Or(*flag, c.defaultVolume)
		volume, err := c.openVolume(command.Context(), name)
		if err != nil {
			return err
		}
		return run(command, trashVolume{volume, name}, arguments)
	})
	return command
}

func parseTrashIDs(arguments []string) (ids []uint64, err error) {
	for _, argument := range arguments {
		id, err := strconv.ParseUint(argument, 10, 64)
		if err != nil {
			return nil, errcode.New(errcode.InvalidArgument, "ID is %q, expected a number from 'blindfs trash list'", argument)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// trashEntryReport has a string as its ID, because one from after a recovery can exceed 53 bits.
type trashEntryReport struct {
	ID                   uint64    `json:"id,string"`
	Path                 string    `json:"path"`
	RawPath              []byte    `json:"path_base64,omitempty"`
	Time                 time.Time `json:"time"`
	Reason               string    `json:"reason"`
	IsDirectory          bool      `json:"is_directory"`
	Size                 int64     `json:"size"`
	AreContentsLost      bool      `json:"contents_lost,omitempty"`
	AreContentsUnchecked bool      `json:"contents_unchecked,omitempty"`
}

func newTrashListCommand(app *application) *cobra.Command {
	var asJSON bool
	command := app.addTrashRun(&cobra.Command{
		Use:     "list [--volume V] [--json]",
		Short:   "List the entries of the trash, newest first",
		Example: "  blindfs trash list --volume legal",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, volume trashVolume, _ []string) error {
		entries, err := volume.ListTrash(command.Context())
		if err != nil {
			return err
		}
		reports := make([]trashEntryReport, len(entries))
		for index, entry := range entries {
			reports[index] = trashEntryReport{
				entry.ID, entry.Path, getRawName(entry.Path), entry.Time.UTC(), "removed", entry.Mode.IsDir(), entry.Size, entry.AreContentsLost, entry.AreContentsUnchecked,
			}
			if entry.WasReplaced {
				reports[index].Reason = "replaced"
			}
		}
		if asJSON {
			return printJSON(command.OutOrStdout(), reports)
		}
		table := newTable(command.OutOrStdout())
		fmt.Fprintln(table, "ID\tTIME\tREASON\tSIZE\tPATH")
		for _, report := range reports {
			size := formatBytes(report.Size)
			switch {
			case report.IsDirectory:
				size, report.Path = "-", report.Path+"/"
			case report.AreContentsLost:
				size = "lost"
			case report.AreContentsUnchecked:
				size += " (unchecked)"
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", report.ID, report.Time.Format(time.RFC3339), report.Reason, size, escapeText(report.Path))
		}
		return table.Flush()
	})
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newTrashRestoreCommand(app *application) *cobra.Command {
	var destination, directory string
	var since time.Time
	command := app.addTrashRun(&cobra.Command{
		Use:   "restore (ID... | ID --to PATH | --below PATH [--since TIME]) [--volume V]",
		Short: "Restore entries without replacing anything",
		Long: `Restore moves each entry back to its path. A directory comes back with the entries that were removed
together with it: after the tree last gained an entry, and without a pause of more than a minute.

--below restores the newest entry of every unused name that was removed below an existing directory.
It undoes 'rm -r dir/*', and completes a restore that was interrupted.`,
		Example: "  blindfs trash restore 42 --to /contract-old.docx\n  blindfs trash restore --below /cases --since 2026-03-02T09:30:00Z",
		Args:    cobra.ArbitraryArgs,
	}, func(command *cobra.Command, volume trashVolume, arguments []string) error {
		ids, err := parseTrashIDs(arguments)
		flags := command.Flags()
		switch {
		case err != nil:
			return err
		case flags.Changed("below") == (len(ids) > 0), flags.Changed("to") && len(ids) != 1, flags.Changed("since") && len(ids) > 0:
			return errcode.New(errcode.InvalidArgument, "expected IDs, one ID with --to, or --below with an optional --since")
		case (flags.Changed("to") || flags.Changed("below")) && !path.IsAbs(destination+directory):
			return errcode.New(errcode.InvalidArgument, "path is %q, expected /dir/file in the same volume", destination+directory)
		case len(ids) == 0:
			result, err := volume.RestoreTrashBelow(command.Context(), directory, since)
			return reportRestoration(command, result, err, "their names are in use, or their directories were skipped")
		}
		for _, id := range ids {
			result, restoreErr := volume.RestoreTrash(command.Context(), id, destination)
			err = errors.Join(err, reportRestoration(command, result, restoreErr, "they were removed earlier"))
		}
		return err
	})
	command.Flags().StringVar(&destination, "to", "", "restore the entry as this unused `path`")
	command.Flags().StringVar(&directory, "below", "", "restore what was removed below the directory at this `path`")
	command.Flags().TimeVar(&since, "since", time.Time{}, []string{time.RFC3339}, "with --below, skip what was removed before this RFC 3339 `time`")
	return command
}

func reportRestoration(command *cobra.Command, result vfs.TrashRestoration, err error, skipReason string) error {
	if err != nil && result.RestoredCount > 0 {
		return fmt.Errorf("%w; %d entries were restored, and --below %q restores the rest", err, result.RestoredCount, result.Path)
	} else if err != nil {
		return err
	}
	if count := result.SkippedCount - len(result.SkippedJournalIDs); count > 0 {
		newWarningPrinter(command)(fmt.Errorf("%d entries below %q stay in the trash, because %s", count, result.Path, skipReason))
	}
	for _, id := range result.SkippedJournalIDs {
		newWarningPrinter(command)(fmt.Errorf("entry %d stays in the trash, because it may be the rollback journal of a committed transaction; otherwise restore it by its ID", id))
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %d restored\n", escapeText(result.Path), result.RestoredCount)
	if err == nil && !result.FirstRemovalTime.IsZero() {
		_, err = fmt.Fprintf(command.OutOrStdout(), "This undoes removals from %s on, including any that a program made on purpose, such as that of a journal.\n",
			result.FirstRemovalTime.UTC().Format(time.RFC3339Nano))
	}
	return err
}

func newTrashPurgeCommand(app *application) *cobra.Command {
	command := app.addTrashRun(&cobra.Command{
		Use:     "purge [ID...] [--volume V] [--yes]",
		Short:   "Erase entries, or the whole trash; for the volume's administrators",
		Long:    "Purge erases a directory with everything that was removed from it. Without an ID, it erases the whole\ntrash, which needs --yes or a confirmation on a terminal.",
		Example: "  blindfs trash purge 42 43 --volume legal",
		Args:    cobra.ArbitraryArgs,
	}, func(command *cobra.Command, volume trashVolume, arguments []string) error {
		ids, err := parseTrashIDs(arguments)
		if err != nil {
			return err
		}
		if len(ids) > 0 {
			return volume.PurgeTrash(command.Context(), ids...)
		}
		if err := confirmDestruction(command, fmt.Sprintf("erasing the trash of volume %q", volume.name), volume.name); err != nil {
			return err
		}
		return volume.EmptyTrash(command.Context())
	})
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	return command
}

type trashStatusReport struct {
	RetentionSeconds int64  `json:"retention_seconds"`
	MaxEntryCount    uint64 `json:"max_entry_count"`
	MaxBytes         uint64 `json:"max_bytes"`
	EntryCount       uint64 `json:"entry_count"`
	StoredBytes      uint64 `json:"stored_bytes"`
}

func newTrashPolicyCommand(app *application) *cobra.Command {
	var retention time.Duration
	var maxEntryCount uint64
	var maxSize sizeFlag
	var asJSON bool
	command := app.addTrashRun(&cobra.Command{
		Use:   "policy [--retention DURATION] [--max-entries COUNT] [--max-size SIZE] [--volume V] [--yes] [--json]",
		Short: "Print the size and the limits of the trash, or change the limits",
		Long: `A new policy also applies to the entries that exist, so --retention 0 erases them and disables the trash.
A policy that erases entries needs --yes or a confirmation on a terminal. Only the volume's
administrators can change it.`,
		Example: "  blindfs trash policy --retention 720h --volume legal\n  blindfs trash policy --retention 0 --volume builds --yes",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, volume trashVolume, _ []string) error {
		applyFlags := func(policy *vfs.TrashPolicy) {
			if command.Flags().Changed("retention") {
				policy.Retention = retention
			}
			if command.Flags().Changed("max-entries") {
				policy.MaxEntryCount = maxEntryCount
			}
			if command.Flags().Changed("max-size") {
				policy.MaxBytes = uint64(maxSize)
			}
		}
		status, err := volume.GetTrashStatus(command.Context())
		policy := status.TrashPolicy
		if applyFlags(&policy); err == nil && policy != status.TrashPolicy {
			if err := confirmTrashPolicy(command, volume, status, policy); err != nil {
				return err
			}
			if err = volume.UpdateTrashPolicy(command.Context(), applyFlags); err == nil {
				status, err = volume.GetTrashStatus(command.Context())
			}
		}
		if err != nil {
			return err
		}
		if asJSON {
			return printJSON(command.OutOrStdout(), trashStatusReport{int64(status.Retention / time.Second), status.MaxEntryCount, status.MaxBytes, status.EntryCount, status.StoredBytes})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "retention %v, %d of at most %d entries, %s of at most %s\n",
			status.Retention, status.EntryCount, status.MaxEntryCount, formatBytes(status.StoredBytes), formatBytes(status.MaxBytes))
		return err
	})
	command.Flags().DurationVar(&retention, "retention", 0, "keep entries for this `duration`, such as 168h")
	command.Flags().Uint64Var(&maxEntryCount, "max-entries", 0, "keep at most this `count` of entries")
	command.Flags().Var(&maxSize, "max-size", "keep at most this much data")
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

// confirmTrashPolicy is confirmDestruction if policy lowers a limit below what the trash has now.
func confirmTrashPolicy(command *cobra.Command, volume trashVolume, status vfs.TrashStatus, policy vfs.TrashPolicy) error {
	erasesEntries := policy.MaxEntryCount < min(status.MaxEntryCount, status.EntryCount) || policy.MaxBytes < min(status.MaxBytes, status.StoredBytes)
	if !erasesEntries && policy.Retention >= 0 && policy.Retention < status.Retention {
		entries, err := volume.ListTrash(command.Context())
		if err != nil {
			return err
		}
		erasesEntries = slices.ContainsFunc(entries, func(entry vfs.TrashEntry) bool {
			return policy.Retention == 0 || time.Since(entry.Time) >= policy.Retention
		})
	}
	if !erasesEntries {
		return nil
	}
	return confirmDestruction(command, fmt.Sprintf("erasing the entries beyond the new limits from the trash of volume %q", volume.name), volume.name)
}
