package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
)

func newFsckCommand(app *application) *cobra.Command {
	var asJSON bool
	var checkpointPath string
	command := &cobra.Command{
		Use:   "fsck [--checkpoint FILE] [--json]",
		Short: "Check that every referenced block is present and authenticates",
		Long: `Fsck reads every copy of every block that any volume references, and authenticates blocks, names,
attributes and lengths. It changes no file and can run under load. The exit code is 7 if a block has
no good copy or metadata is damaged, and 4 if the client lacks the keys of a volume.

A check that is interrupted or fails prints the result of the part that it covered. With --checkpoint,
the same command resumes it. FILE contains plaintext paths, and is deleted when the check completes.`,
		Example: "  blindfs fsck\n  blindfs fsck --checkpoint fsck.json --json",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			report, err := keyed.Run(command.Context(), c.describeForFsck(), checkpointPath)
			if report == nil {
				return err
			}
			for _, name := range report.DeletedVolumes {
				fmt.Fprintf(command.ErrOrStderr(), "Volume %q is deleted, so only the presence of its blocks was checked. Undelete it for a full check.\n", name)
			}
			if asJSON {
				return errors.Join(printJSON(command.OutOrStdout(), report), err)
			}
			return errors.Join(printFsckReport(command.OutOrStdout(), report), err)
		}),
	}
	command.Flags().StringVar(&checkpointPath, "checkpoint", "", "save the progress in `FILE`, and resume from it if it exists")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func (c *connection) describeForFsck() *keyed.Cluster {
	return &keyed.Cluster{Client: c.Client, Network: c.config.Network, OutageTimeout: c.getTimeout()}
}

func printFsckReport(output io.Writer, r *keyed.Report) error {
	for _, problem := range r.Unreadable {
		fmt.Fprintln(output, "unreadable:", escapeText(problem.String()))
	}
	for _, filePath := range r.DamagedFiles {
		fmt.Fprintln(output, "damaged file:", escapeText(filePath))
	}
	for _, entry := range r.DamagedTrashEntries {
		fmt.Fprintf(output, "damaged trash entry: %s ('blindfs trash purge' erases it)\n", escapeText(entry))
	}
	if r.UnnamedFileCount > 0 {
		fmt.Fprintf(output, "%d damaged files have no name. Each is deleted within 3 minutes, once the client that has it open closes it, "+
			"once its device is revoked or disabled, or 24 hours after that client has ended.\n", r.UnnamedFileCount)
	}
	for _, name := range r.DamagedSnapshots {
		var detail string
		if slices.Contains(r.ReadableSnapshots, name) {
			detail = " (only in a file without a name, so every path in it can be read)"
		}
		fmt.Fprintln(output, "damaged snapshot:", escapeText(name)+detail)
	}
	for _, name := range r.DamagedDeletedVolumes {
		fmt.Fprintln(output, "damaged deleted volume:", escapeText(name))
	}
	for _, id := range r.DamagedUnlistedVolumes {
		fmt.Fprintln(output, "damaged unlisted volume:", escapeText(id), "(finish its restore, if it has one, and repeat the check)")
	}
	for _, problem := range r.MetadataProblems {
		fmt.Fprintln(output, "damaged metadata:", escapeText(problem))
	}
	if !r.IsComplete {
		fmt.Fprintf(output, "The check is incomplete: it covered %d%% of the block maps, and not all directories.\n", r.BlockMapPercent)
	}
	_, err := fmt.Fprintf(output, "Checked %d directory entries and %d blocks: %d unreadable, %d with fewer than three good copies.\n",
		r.EntryCount, r.BlockCount, r.UnreadableBlockCount, r.UnderReplicatedBlockCount)
	return err
}
