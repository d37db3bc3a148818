package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// fsckReport adds the checks that need keys to a fsck.Report.
type fsckReport struct {
	*fsck.Report
	EntryCount int64 `json:"entry_count"`
	// DamagedFiles are the paths of the files in Unreadable.
	DamagedFiles []string `json:"damaged_files"`
	// MetadataProblems describe keyrings, names, attributes and lengths that do not authenticate.
	MetadataProblems []string `json:"metadata_problems"`
	// HasUnauthenticatedBlocks is set if a volume with blocks was checked without its keys.
	HasUnauthenticatedBlocks bool `json:"has_unauthenticated_blocks"`
}

func newFsckCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "fsck [--json]",
		Short: "Check that every referenced block is present and authenticates",
		Long: `Fsck reads every copy of every block that any volume references, and authenticates blocks, names,
attributes and lengths. It changes no file and can run under load. The exit code is 7 if a block has
no good copy or metadata is damaged, and 4 if the client lacks the keys of a volume.`,
		Example: "  blindfs fsck\n  blindfs fsck --json",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			report, err := c.checkCluster(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return errors.Join(printJSON(command.OutOrStdout(), report), report.getError())
			}
			return errors.Join(report.print(command.OutOrStdout()), report.getError())
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func (c *connection) checkCluster(ctx context.Context) (*fsckReport, error) {
	report := &fsckReport{}
	var openedVolumes []*wire.Volume
	volumes := map[uint64]*client.Volume{} // nil for a volume that cannot be opened
	err := c.visitVolumes(ctx, func(volume *wire.Volume) error {
		volumes[volume.Id] = nil
		if c.config.Identity == nil {
			return nil
		}
		switch opened, err := c.OpenVolume(ctx, volume.Name); {
		case err == nil:
			volumes[volume.Id], openedVolumes = opened, append(openedVolumes, volume)
		case errors.Is(err, errcode.Corrupt):
			report.MetadataProblems = append(report.MetadataProblems, err.Error())
		case !errors.Is(err, errcode.PermissionDenied) && !errors.Is(err, errcode.NotFound):
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}

	pool := rpc.NewPool(c.config.Network)
	defer pool.Close()
	var lacksKeys atomic.Bool
	authenticate := func(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
		volume, isListed := volumes[blocks.Volume] // A volume that is not listed is newer than the check.
		if volume != nil {
			if err := volume.AuthenticateBlocks(ctx, blocks, sealed); err == nil || errors.Is(err, errcode.Corrupt) {
				return err
			}
		}
		lacksKeys.CompareAndSwap(false, isListed)
		return nil
	}
	if report.Report, err = fsck.Check(ctx, pool, c.Meta(), fsck.Options{Authenticate: authenticate}); err != nil {
		return nil, err
	}
	report.HasUnauthenticatedBlocks = lacksKeys.Load()

	for _, record := range openedVolumes {
		if err := report.checkDirectory(ctx, volumes[record.Id], format.RootID, record.Name+":/"); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// checkDirectory lists a tree, which authenticates its names, attributes and lengths, and finds the
// paths of the damaged files.
func (r *fsckReport) checkDirectory(ctx context.Context, volume *client.Volume, id format.FileID, directoryPath string) error {
	for cursor := []byte(nil); ; {
		entries, next, err := volume.ReadDirectory(ctx, id, cursor)
		switch {
		case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.DataMissing):
			r.MetadataProblems = append(r.MetadataProblems, fmt.Sprintf("%s: %v", directoryPath, err))
			return nil
		case errors.Is(err, errcode.FileDeleted), errors.Is(err, errcode.NotFound):
			return nil // The directory was removed during the check.
		case err != nil:
			return fmt.Errorf("list %s: %w", directoryPath, err)
		}
		for _, entry := range entries {
			r.EntryCount++
			entryPath, entryID := path.Join(directoryPath, entry.Name), entry.Info.ID.String()
			if slices.ContainsFunc(r.Unreadable, func(problem fsck.Problem) bool { return problem.File == entryID }) {
				r.DamagedFiles = append(r.DamagedFiles, entryPath)
			}
			if entry.Info.Mode.IsDir() {
				if err := r.checkDirectory(ctx, volume, entry.Info.ID, entryPath); err != nil {
					return err
				}
			}
		}
		if cursor = next; len(cursor) == 0 {
			return nil
		}
	}
}

func (r *fsckReport) getError() error {
	switch {
	case r.UnreadableBlockCount > 0 || len(r.MetadataProblems) > 0:
		return errcode.New(errcode.Corrupt, "%d unreadable blocks and %d metadata problems", r.UnreadableBlockCount, len(r.MetadataProblems))
	case r.HasUnauthenticatedBlocks:
		return errcode.New(errcode.PermissionDenied, "all blocks are present, but this client lacks the keys to authenticate some")
	}
	return nil
}

func (r *fsckReport) print(output io.Writer) error {
	for _, problem := range r.Unreadable {
		fmt.Fprintln(output, "unreadable:", escapeText(problem.String()))
	}
	for _, filePath := range r.DamagedFiles {
		fmt.Fprintln(output, "damaged file:", escapeText(filePath))
	}
	for _, problem := range r.MetadataProblems {
		fmt.Fprintln(output, "damaged metadata:", escapeText(problem))
	}
	_, err := fmt.Fprintf(output, "Checked %d directory entries and %d blocks: %d unreadable, %d with fewer than three good copies.\n",
		r.EntryCount, r.BlockCount, r.UnreadableBlockCount, r.UnderReplicatedBlockCount)
	return err
}
