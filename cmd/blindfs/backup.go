package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newBackupCommand(app *application) *cobra.Command {
	return newParentCommand("backup", "Copy a volume's ciphertext out of a cluster and into another, without its keys",
		newBackupCreateCommand(app), newBackupMergeCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(app), newBackupConfirmCommand(app))
}

func newBackupCreateCommand(app *application) *cobra.Command {
	var replaces bool
	var snapshotName, baseName string
	command := &cobra.Command{
		Use:   "create [--snapshot NAME [--since NAME]] [--replace] VOLUME FILE",
		Short: "Write a backup of a volume that can be in use",
		Long: `Create writes a volume's ciphertext, directory tree, keyring, members and quota to FILE, or to standard
output for -. The tree comes from one instant, and each file from one generation. With --snapshot, all
comes from one instant. FILE appears only once the backup is complete.`,
		Example: "  blindfs backup create legal legal.backup\n  blindfs backup create --snapshot tuesday --since monday legal tuesday.increment",
		Args:    cobra.ExactArgs(2),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			var summary backup.Summary
			err := writeOutput(command, arguments[1], replaces, func(output io.Writer) (err error) {
				switch {
				case snapshotName != "":
					summary, err = backup.WriteSnapshot(command.Context(), c.Client, arguments[0], snapshotName, baseName, output)
				case baseName != "":
					err = errcode.New(errcode.InvalidArgument, "--since needs --snapshot")
				default:
					summary, err = backup.Write(command.Context(), c.Client, arguments[0], output)
				}
				return err
			})
			if err != nil {
				return err
			}
			return printSummary(command.ErrOrStderr(), "backed up", summary)
		}),
	}
	command.Flags().BoolVar(&replaces, "replace", false, "replace FILE if it exists")
	command.Flags().StringVar(&snapshotName, "snapshot", "", "copy the snapshot of this `name`, in bounded memory")
	command.Flags().StringVar(&baseName, "since", "", "leave out the data that the snapshot of this `name` has too; see 'backup merge'")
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
			err = writeOutput(command, arguments[2], replaces, func(output io.Writer) (err error) {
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

// writeOutput passes write the standard output for "-", and otherwise a file that becomes path once it is durable.
func writeOutput(command *cobra.Command, path string, replaces bool, write func(io.Writer) error) error {
	if path == "-" && isTerminal(command.OutOrStdout()) {
		return errcode.New(errcode.InvalidArgument, "standard output is a terminal; name a file or pipe it")
	} else if path == "-" {
		return write(command.OutOrStdout())
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return errcode.New(errcode.InvalidArgument, "%s is not a regular file; use - and redirect the output", path)
	} else if err == nil && !replaces {
		return errcode.New(errcode.Exists, "%s; pass --replace to replace it", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if !replaces {
		// Another backup can have taken the name meanwhile. Unlike a hard link, O_EXCL works on every file system.
		placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		placeholder.Close()
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

func openBackup(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

func printSummary(output io.Writer, verb string, summary backup.Summary) error {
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
After a failure, the same command resumes. A cluster accepts only one backup of a volume, so a regular
file is verified before anything is stored. Members have no access until 'backup confirm'.`,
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
			fmt.Fprintln(command.ErrOrStderr(), "The members of the volume have no access until 'blindfs backup confirm'.")
			return printSummary(command.OutOrStdout(), "restored", summary)
		}),
	}
	addConfirmationFlag(command)
	command.Flags().BoolVar(&abandons, "abandon", false, "delete what an unfinished restore of FILE has stored; the cluster then refuses that volume for good")
	return command
}

func newBackupConfirmCommand(app *application) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "confirm VOLUME [--yes]",
		Short: "List the devices of a restored volume, and admit them",
		Long: `A backup holds the members who were revoked after it was made, so a restored volume admits no member.
Confirm lists the devices. Repeat each 'member revoke' that is newer than the backup, then pass --yes.`,
		Example: "  blindfs backup confirm legal\n  blindfs backup confirm legal --yes",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			return backup.ConfirmMembers(command.Context(), c.Client, arguments[0], func(approvals []*wire.Approval) error {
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
