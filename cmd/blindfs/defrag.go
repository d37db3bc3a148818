package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
)

func newDefragCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "defrag PATH...",
		Short: "Merge the extents that small writes have left",
		Long: `Defrag rewrites each 1 MiB range that has more than 8 extents as one, in files and below
directories. That shrinks the servers' maps and speeds up sequential reads. It changes no contents
or times, and skips ranges that other clients are writing.`,
		Example: "  blindfs defrag /mail /logs",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			info, err := target.volume.Stat(command.Context(), target.path)
			if err != nil {
				return err
			}
			removedCount, err := defragmentTree(command.Context(), target.volume, target.path, info.Mode())
			fmt.Fprintf(command.OutOrStdout(), "removed %d extents\n", removedCount)
			return err
		}),
	}
}

// defragmentTree follows no symbolic link, and skips what is removed meanwhile.
func defragmentTree(ctx context.Context, volume *vfs.Volume, root string, mode fs.FileMode) (removedCount int, err error) {
	if mode.IsRegular() {
		return volume.Defragment(ctx, root)
	}
	if !mode.IsDir() {
		return 0, nil
	}
	entries, err := volume.ReadDir(ctx, root)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		count, err := defragmentTree(ctx, volume, transfer.JoinPath(root, entry.Name()), entry.Type())
		if removedCount += count; err != nil && !errors.Is(err, fs.ErrNotExist) {
			return removedCount, err
		}
	}
	return removedCount, nil
}
