package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// usageReport is the JSON form of a vfs.Usage.
type usageReport struct {
	Path           string `json:"path"`
	RawPath        []byte `json:"path_base64,omitempty"` // set if Path is not valid UTF-8
	Size           uint64 `json:"size"`
	AllocatedBytes uint64 `json:"allocated_bytes"`
	FileCount      uint64 `json:"file_count"`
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
			var printErr error
			printReport := func(report vfs.Usage) {
				if asJSON {
					reports = append(reports, usageReport{report.Path, getRawName(report.Path), report.Size, report.AllocatedBytes, report.FileCount})
				} else if printErr == nil {
					_, printErr = fmt.Fprintf(output, "%10s  %10s  %s\n", formatSize(report.AllocatedBytes), formatSize(report.Size), formatName(report.Path))
				}
			}
			err := app.withLocations(func(command *cobra.Command, target location) error {
				reportSubdirectory := printReport
				if isSummary {
					reportSubdirectory = func(vfs.Usage) {}
				}
				total, err := target.volume.MeasureUsage(command.Context(), target.path, reportSubdirectory)
				if err == nil {
					printReport(total)
				}
				return err
			})(command, arguments)
			if len(reports) > 0 {
				printErr = printJSON(output, reports)
			}
			return errors.Join(err, printErr)
		},
	}
	command.Flags().BoolVarP(&isSummary, "summarize", "s", false, "print only the total of each argument")
	command.Flags().BoolVarP(&asBytes, "bytes", "b", false, "print exact numbers of bytes")
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON array")
	return command
}
