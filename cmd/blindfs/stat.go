package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// fileReport is the JSON form of a file, for stat and ls.
type fileReport struct {
	Name       string      `json:"name"`
	Type       string      `json:"type"`
	Size       int64       `json:"size"`
	Generation uint64      `json:"generation"`
	BlockCount uint64      `json:"block_count"`
	Mode       string      `json:"mode"`
	UID        uint32      `json:"uid"`
	GID        uint32      `json:"gid"`
	LinkCount  uint32      `json:"link_count"`
	ModifyTime anyYearTime `json:"modify_time"`
	ChangeTime time.Time   `json:"change_time"`
	Target     string      `json:"target,omitempty"`
	// RawName and RawTarget are set if the string is not valid UTF-8.
	RawName   []byte `json:"name_base64,omitempty"`
	RawTarget []byte `json:"target_base64,omitempty"`
}

// anyYearTime is a time that a user can set. time.Time refuses to encode a year past 9999.
type anyYearTime struct{ time.Time }

func (t anyYearTime) MarshalJSON() ([]byte, error) { return json.Marshal(t.Format(time.RFC3339Nano)) }

// describeFile returns the report on the file whose attributes are info.
func describeFile(name string, info fs.FileInfo) fileReport {
	attributes := info.Sys().(*vfs.Attributes)
	report := fileReport{
		Name: name, Type: "special", Size: info.Size(), Generation: attributes.Generation, BlockCount: attributes.BlockCount,
		Mode: info.Mode().String(), UID: attributes.UID, GID: attributes.GID, LinkCount: attributes.LinkCount,
		ModifyTime: anyYearTime{info.ModTime()}, ChangeTime: attributes.ChangeTime,
	}
	switch info.Mode().Type() {
	case 0:
		report.Type = "file"
	case fs.ModeDir:
		report.Type = "directory"
	case fs.ModeSymlink:
		report.Type = "symlink"
		report.Target = vfs.GetLinkTarget(info)
	}
	report.RawName, report.RawTarget = getRawName(name), getRawName(report.Target)
	return report
}

func newStatCommand(app *application) *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:     "stat [--json] PATH...",
		Short:   "Print a file's size, generation and attributes",
		Example: "  blindfs stat --json /data.bin",
		Args:    cobra.MinimumNArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			info, err := target.volume.Lstat(command.Context(), target.path)
			if err != nil {
				return err
			}
			report := describeFile(target.path, info)
			if asJSON {
				return printJSON(command.OutOrStdout(), report)
			}
			formatName, table := newNameFormatter(command.OutOrStdout()), newTable(command.OutOrStdout())
			fmt.Fprintf(table, "Path:\t%s\nType:\t%s\n", formatName(report.Name), report.Type)
			if report.Target != "" {
				fmt.Fprintf(table, "Target:\t%s\n", formatName(report.Target))
			}
			fmt.Fprintf(table, "Size:\t%d\nBlocks:\t%d\nGeneration:\t%d\n", report.Size, report.BlockCount, report.Generation)
			fmt.Fprintf(table, "Mode:\t%s\nOwner:\t%d:%d\nLinks:\t%d\n", report.Mode, report.UID, report.GID, report.LinkCount)
			fmt.Fprintf(table, "Modified:\t%s\nChanged:\t%s\n", report.ModifyTime.Format(time.RFC3339Nano), report.ChangeTime.Format(time.RFC3339Nano))
			return table.Flush()
		}),
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
