package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/frontend/transfer"
)

// lister prints the listings of one ls command.
type lister struct {
	isLong, showsAll, isRecursive, listsDirectoryItself, asJSON bool

	output     io.Writer
	formatName func(string) string
	hasHeaders bool
	hasPrinted bool
	reports    []fileReport // for JSON
}

func newLsCommand(app *application) *cobra.Command {
	var l lister
	listAll := app.withLocations(func(command *cobra.Command, target location) error { return l.listArgument(command.Context(), target) })
	command := &cobra.Command{
		Use:     "ls [-alRd] [PATH...]",
		Short:   "List directories",
		Example: "  blindfs ls -l /\n  blindfs ls -R --json legal:/contracts",
		PreRun:  limitInterruptDelay,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{"/"}
			}
			output := bufio.NewWriter(command.OutOrStdout())
			l.output, l.formatName = output, newNameFormatter(command.OutOrStdout())
			l.hasHeaders, l.reports = l.isRecursive || len(arguments) > 1, []fileReport{}
			err := listAll(command, arguments)
			if l.asJSON && (err == nil || len(l.reports) > 0) {
				err = errors.Join(err, printJSON(output, l.reports))
			}
			return errors.Join(err, output.Flush())
		},
	}
	flags := command.Flags()
	flags.BoolVarP(&l.isLong, "long", "l", false, "also print mode, link count, owner, size and modification time")
	flags.BoolVarP(&l.showsAll, "all", "a", false, "include names that start with a dot")
	flags.BoolVarP(&l.isRecursive, "recursive", "R", false, "also list subdirectories")
	flags.BoolVarP(&l.listsDirectoryItself, "directory", "d", false, "list a directory itself, not its entries")
	flags.BoolVar(&l.asJSON, "json", false, "print one JSON array; with -R or several paths, names are whole paths")
	return command
}

func (l *lister) listArgument(ctx context.Context, target location) error {
	info, err := target.volume.Lstat(ctx, target.path)
	if err != nil {
		return err
	}
	if info.Mode().Type() == fs.ModeSymlink && !l.isLong && !l.listsDirectoryItself {
		if resolved, err := target.volume.Stat(ctx, target.path); err == nil && resolved.IsDir() {
			info = resolved
		}
	}
	if info.IsDir() && !l.listsDirectoryItself {
		return l.listDirectory(ctx, target)
	}
	l.printReports([]fileReport{describeFile(target.path, info)})
	return nil
}

func (l *lister) listDirectory(ctx context.Context, directory location) error {
	entries, err := directory.volume.ReadDir(ctx, directory.path)
	if err != nil {
		return err
	}
	var reports []fileReport
	var subdirectories []string
	var damage error
	for _, entry := range entries {
		name, entryPath := entry.Name(), transfer.JoinPath(directory.path, entry.Name())
		if strings.HasPrefix(name, ".") && !l.showsAll {
			continue
		}
		if l.asJSON && l.hasHeaders {
			name = entryPath
		}
		info, err := entry.Info()
		if err != nil && (l.isLong || l.asJSON) { // The contents are lost, and only the name is known.
			damage = errors.Join(damage, fmt.Errorf("%s: %w", directory.path, err))
			continue
		}
		if reports = append(reports, describeFile(name, info)); entry.IsDir() && l.isRecursive {
			subdirectories = append(subdirectories, entryPath)
		}
	}
	if l.hasHeaders && !l.asJSON {
		if l.hasPrinted {
			fmt.Fprintln(l.output)
		}
		fmt.Fprintf(l.output, "%s:\n", l.formatName(directory.path))
	}
	l.printReports(reports)
	for _, directory.path = range subdirectories {
		err = errors.Join(err, l.listDirectory(ctx, directory))
	}
	return errors.Join(damage, err)
}

func (l *lister) printReports(reports []fileReport) {
	l.hasPrinted = true
	if l.asJSON {
		l.reports = append(l.reports, reports...)
		return
	}
	var largestSize int64
	for _, report := range reports {
		largestSize = max(largestSize, report.Size)
	}
	for _, report := range reports {
		name := l.formatName(report.Name)
		if l.isLong {
			fmt.Fprintf(l.output, "%s %2d %5d %5d %*d %s ", report.Mode, report.LinkCount, report.UID, report.GID,
				len(strconv.FormatInt(largestSize, 10)), report.Size, report.ModifyTime.Local().Format("2006-01-02 15:04"))
			if report.Target != "" {
				name += " -> " + l.formatName(report.Target)
			}
		}
		fmt.Fprintln(l.output, name)
	}
}
