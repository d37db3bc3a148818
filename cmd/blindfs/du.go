package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// usageReport is the total of the regular files at or below a path.
type usageReport struct {
	Path           string `json:"path"`
	RawPath        []byte `json:"path_base64,omitempty"` // set if Path is not valid UTF-8
	Size           uint64 `json:"size"`
	AllocatedBytes uint64 `json:"allocated_bytes"`
	FileCount      uint64 `json:"file_count"`
}

// usageCounter measures one argument of du.
type usageCounter struct {
	volume       *blindfs.Volume
	countedLinks map[format.FileID]bool
	// reportSubdirectory receives each directory below the argument, after its own subdirectories.
	reportSubdirectory func(usageReport)
}

func newDuCommand(app *application) *cobra.Command {
	var isSummary, asBytes, asJSON bool
	command := &cobra.Command{
		Use:   "du [-sb] [--json] [PATH...]",
		Short: "Print the space that directories take",
		Long: `Du prints the allocated space, the sum of the file lengths and the path of each directory. Allocated
space counts one copy of each 4 KiB block, without holes. Hard links count once per argument.`,
		Example: "  blindfs du /mail\n  blindfs du -s --json legal:/",
		PreRun:  limitInterruptDelay,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{"/"}
			}
			output, formatSize := command.OutOrStdout(), formatBytes[uint64]
			if asBytes {
				formatSize = func(size uint64) string { return strconv.FormatUint(size, 10) }
			}
			formatName := newNameFormatter(output)
			var reports []usageReport
			printReport := func(report usageReport) {
				if asJSON {
					reports = append(reports, report)
				} else {
					fmt.Fprintf(output, "%10s  %10s  %s\n", formatSize(report.AllocatedBytes), formatSize(report.Size), formatName(report.Path))
				}
			}
			err := app.withLocations(func(command *cobra.Command, target location) error {
				counter := usageCounter{volume: target.volume, countedLinks: map[format.FileID]bool{}, reportSubdirectory: printReport}
				if isSummary {
					counter.reportSubdirectory = func(usageReport) {}
				}
				info, err := target.volume.Lstat(command.Context(), target.path)
				if err != nil {
					return err
				}
				total, err := counter.measureTree(command.Context(), target.path, info)
				if err == nil {
					printReport(total)
				}
				return err
			})(command, arguments)
			if len(reports) > 0 {
				err = errors.Join(err, printJSON(output, reports))
			}
			return err
		},
	}
	command.Flags().BoolVarP(&isSummary, "summarize", "s", false, "print only the total of each argument")
	command.Flags().BoolVarP(&asBytes, "bytes", "b", false, "print exact numbers of bytes")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON array")
	return command
}

func (c *usageCounter) measureTree(ctx context.Context, root string, info fs.FileInfo) (usageReport, error) {
	total := usageReport{Path: root, RawPath: getRawName(root)}
	if attributes := info.Sys().(*blindfs.Attributes); info.Mode().IsRegular() && !c.countedLinks[attributes.ID] {
		if attributes.LinkCount > 1 {
			c.countedLinks[attributes.ID] = true
		}
		total.Size, total.AllocatedBytes, total.FileCount = uint64(info.Size()), attributes.StoredBlockCount*format.BlockSize, 1
	}
	if !info.IsDir() {
		return total, nil
	}
	entries, err := c.volume.ReadDir(ctx, root)
	if err != nil {
		return total, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return total, err
		}
		child, err := c.measureTree(ctx, transfer.JoinPath(root, entry.Name()), info)
		if errors.Is(err, fs.ErrNotExist) {
			continue // The directory was removed after the listing.
		} else if err != nil {
			return total, err
		}
		if entry.IsDir() {
			c.reportSubdirectory(child)
		}
		total.Size += child.Size
		total.AllocatedBytes += child.AllocatedBytes
		total.FileCount += child.FileCount
	}
	return total, nil
}
