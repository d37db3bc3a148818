package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newBackupCommand(app *application) *cobra.Command {
	return newParentCommand("backup", "Copy a volume's ciphertext without its keys, and restore the volume or some of its files",
		newBackupCreateCommand(app), newBackupMergeCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(app), newBackupConfirmCommand(app),
		newBackupExtractCommand(app))
}

func newBackupCreateCommand(app *application) *cobra.Command {
	var replaces, hasPeople bool
	var source backup.Source
	command := &cobra.Command{
		Use:   "create [--snapshot NAME [--since NAME]] [--replace] {VOLUME | --people} FILE",
		Short: "Write a backup of a volume that can be in use",
		Long: `Create writes a volume's ciphertext, directory tree, keyring, members and quota to FILE, or to standard
output for -. All comes from one instant. FILE appears only once the backup is complete. If the backup of
a named snapshot to a file is interrupted, the same command resumes.

With --people, it writes the enrolments of all people and the disabled devices instead.`,
		Example: "  blindfs backup create legal legal.backup\n  blindfs backup create --people people.backup\n  blindfs backup create --snapshot tuesday --since monday legal tuesday.increment",
		Args: func(command *cobra.Command, arguments []string) error {
			if hasPeople {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			source.VolumeName = arguments[0]
			var summary backup.Summary
			target := backupOutput{path: arguments[len(arguments)-1], replaces: replaces, isResumable: source.SnapshotName != ""}
			err := target.writeWith(command, func(output io.Writer) (err error) {
				switch file, isFile := output.(*os.File); {
				case hasPeople:
					summary, err = backup.WritePeople(command.Context(), c.Client, output)
				case isFile && target.path != "-":
					summary, err = backup.WriteFile(command.Context(), c.Client, source, file)
				default:
					summary, err = backup.Write(command.Context(), c.Client, source, output)
				}
				return err
			})
			if err != nil {
				return err
			}
			if err := backup.RecordCompletion(command.Context(), c.Client, summary); err != nil {
				newWarningPrinter(command)(fmt.Errorf("the backup is complete, but the metrics may not show it: %w", err))
			}
			return printSummary(command.ErrOrStderr(), "backed up", summary)
		}),
	}
	command.Flags().BoolVar(&replaces, "replace", false, "replace FILE if it exists")
	command.Flags().StringVar(&source.SnapshotName, "snapshot", "", "copy the snapshot of this `name` (default: the current state)")
	command.Flags().StringVar(&source.BaseName, "since", "", "copy only the changes since the snapshot of this `name`; see 'backup merge'")
	command.Flags().BoolVar(&hasPeople, "people", false, "copy the cluster's people, and no volume")
	command.MarkFlagsMutuallyExclusive("people", "snapshot")
	command.MarkFlagsMutuallyExclusive("people", "since")
	return command
}

func newBackupMergeCommand() *cobra.Command {
	var replaces bool
	command := &cobra.Command{
		Use:     "merge [--replace] FULL INCREMENT FILE",
		Short:   "Join a full backup and the next incremental one into a full backup; needs no cluster",
		Example: "  blindfs backup merge monday.backup tuesday.increment tuesday.backup",
		Args:    cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			full, err := openBackup(command, arguments[0])
			if err != nil {
				return err
			}
			defer full.Close()
			increment, err := os.Open(arguments[1])
			if err != nil {
				return err
			}
			defer increment.Close()
			var summary backup.Summary
			err = backupOutput{path: arguments[2], replaces: replaces}.writeWith(command, func(output io.Writer) (err error) {
				summary, err = backup.Merge(full, increment, output)
				return err
			})
			if err != nil {
				return err
			}
			return printSummary(command.ErrOrStderr(), "merged", summary)
		},
	}
	command.Flags().BoolVar(&replaces, "replace", false, "replace FILE if it exists")
	return command
}

func openBackup(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

func printSummary(output io.Writer, verb string, summary backup.Summary) error {
	if summary.HasPeople {
		_, err := fmt.Fprintf(output, "%s %d people of %s\n", verb, summary.EntryCount, summary.StartTime.UTC().Format(time.RFC3339))
		return err
	}
	if summary.ResumedBytes > 0 {
		verb = fmt.Sprintf("resumed after %s and %s", formatBytes(summary.ResumedBytes), verb)
	}
	if summary.BaseName != "" {
		verb += fmt.Sprintf(" the changes since snapshot %q to", summary.BaseName)
	}
	_, err := fmt.Fprintf(output, "%s volume %q of %s: %d entries, %s of ciphertext\n",
		verb, summary.VolumeName, summary.StartTime.UTC().Format(time.RFC3339), summary.EntryCount, formatBytes(summary.SealedBytes))
	return err
}

func newBackupVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check that a backup is complete and that its checksums match; needs no cluster",
		Example: "  blindfs backup verify legal.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			input, err := openBackup(command, arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			summary, err := backup.Verify(input)
			if err != nil {
				return err
			}
			return printSummary(command.OutOrStdout(), "verified", summary)
		},
	}
}

func newBackupRestoreCommand(app *application) *cobra.Command {
	var abandons bool
	command := &cobra.Command{
		Use:   "restore [--abandon] FILE",
		Short: "Create a volume from a backup, in a cluster that has never held it",
		Long: `Restore reads a backup from FILE, or from standard input for -. The volume appears once it is complete.
After a failure, the same backup resumes, as does any other of the same snapshot. A cluster accepts only
one snapshot of a volume, so a regular file is verified before anything is stored, and a pipe from
'backup create' needs --snapshot to be repeatable. Members have no access until 'backup confirm'.

A backup of people enrols the names that are unused, and disables the devices that were disabled.`,
		Example: "  blindfs backup restore legal.backup",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			input, err := openBackup(command, arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			if abandons {
				if err := confirmDestruction(command, "abandoning the restore", "yes"); err != nil {
					return err
				}
				return backup.Abandon(command.Context(), c.Client, input)
			}
			if err := verifyRegularFile(input); err != nil {
				return err
			}
			summary, err := backup.Restore(command.Context(), c.Client, input)
			if err != nil {
				return err
			}
			if summary.WasRestored {
				fmt.Fprintln(command.ErrOrStderr(), "An earlier run has restored this backup, so the volume is left as it is.")
			}
			if summary.HasPeople {
				fmt.Fprintln(command.ErrOrStderr(), "Repeat each 'blindfs person disable' that is newer than the backup, before you confirm a volume or grant one.")
			} else {
				fmt.Fprintln(command.ErrOrStderr(), "The volume admits no member and no change until 'blindfs backup confirm'.")
			}
			return printSummary(command.OutOrStdout(), "restored", summary)
		}),
	}
	addConfirmationFlag(command)
	command.Flags().BoolVar(&abandons, "abandon", false, "delete what an unfinished restore of FILE's volume has stored, so that any backup of it can be restored")
	return command
}

func newBackupConfirmCommand(app *application) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "confirm VOLUME [--yes]",
		Short: "List the devices of a restored volume, and admit them",
		Long: `A backup holds the members who were revoked after it was made, so a restored volume admits no member.
Nor does any volume after 'cluster force-rejoin' has recovered the cluster group from a minority.
Confirm lists the devices. Repeat each 'member revoke' that the list lacks, then pass --yes.
A revoked device may hold the volume's key, so confirm starts a key epoch if its caller administers the
volume. Otherwise the volume is read-only until 'volume rekey --rotate'.`,
		Example: "  blindfs backup confirm legal\n  blindfs backup confirm legal --yes",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			err := backup.ConfirmMembers(command.Context(), c.Client, arguments[0], func(approvals []*wire.Approval) error {
				slices.SortStableFunc(approvals, func(a, b *wire.Approval) int { return cmp.Compare(a.MemberName, b.MemberName) })
				table := newTable(command.OutOrStdout())
				fmt.Fprintln(table, "NAME\tDEVICE\tROLE")
				for _, approval := range approvals {
					fmt.Fprintf(table, "%s\t%s\t%s\n", escapeText(approval.MemberName), escapeText(approval.DeviceName), chain.FormatRole(approval.Role))
				}
				if err := table.Flush(); err != nil || isConfirmed {
					return err
				}
				return errcode.New(errcode.InvalidArgument, "nothing was confirmed; repeat each 'member revoke' that is newer than the backup, then pass --yes")
			})
			if errors.Is(err, backup.ErrEpochNotStarted) {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(err.Error()))
			} else if err != nil {
				return err
			}
			// The confirmation has applied, so nothing fails the command from here on.
			if volume, err := c.FetchVolume(command.Context(), arguments[0]); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: the members are confirmed; if the volume is read-only, run 'blindfs volume rekey --rotate': %s\n", escapeText(err.Error()))
			} else if volume.IsKeyRetired {
				fmt.Fprintf(command.ErrOrStderr(), "The members of volume %q are confirmed. It accepts changes after one of its administrators runs 'blindfs volume rekey --rotate'.\n"+
					"If an administrator has changed it since a force-rejoin, that one must do so, and until then no other device can read it.\n", arguments[0])
			}
			return nil
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "admit the listed devices")
	return command
}

// verifyRegularFile verifies input, without moving its offset, if it can be read twice.
func verifyRegularFile(input io.Reader) error {
	file, ok := input.(*os.File)
	if !ok {
		return nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		_, err = backup.Verify(io.NewSectionReader(file, 0, info.Size()))
	}
	return err
}
