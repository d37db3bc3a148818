package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/chaos"
	"github.com/blindfs/blindfs/internal/verify/history"
)

func newChaosCommand(app *application) *cobra.Command {
	options := chaos.Options{MetaCount: 5, StorageCount: 40, ClientCount: 160, Duration: time.Minute}
	var asJSON bool
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Check the promises on a temporary cluster while its processes fail",
		Long: `Chaos starts a cluster and clients on this machine, each as its own process. The clients use the SDK,
WebDAV and SMB servers and, if FUSE is available, mounts. While they record their calls, it kills and pauses
clients, front ends and servers, restarts servers on old and empty disks, swaps drives,
and adds and drains servers.
It then checks the records as 'chaos check' does. After a failure it keeps the cluster's directory,
with all logs and histories.`,
		Example: "  blindfs chaos\n  blindfs chaos --seed 7 --meta 3 --storage 4 --clients 16 --duration 20s",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runChaos(command, options, asJSON) },
	}
	addChaosFlags(command, &options, &asJSON)
	command.AddCommand(newChaosLastingCommand(), newChaosLoadCommand(app), newChaosCheckCommand(app))
	return command
}

func newChaosLastingCommand() *cobra.Command {
	options := chaos.Options{MetaCount: 3, StorageCount: 4, ClientCount: 8, Lasting: &chaos.LastingOptions{}}
	var asJSON bool
	command := &cobra.Command{
		Use:   "lasting",
		Short: "Check the promises under faults that outlast the clients' timeout",
		Long: `Lasting is 'chaos' with faults of 38 s each, on one metadata server and one storage server at a time, or
on one of their links. Quorums remain, so no call may fail or take more than 30 s. The load is that of
'chaos load --extended', and two of three SDK clients have a wrong clock. It needs Linux.`,
		Example: "  blindfs chaos lasting\n  blindfs chaos lasting --meta-faults broken-link --storage-faults paused",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runChaos(command, options, asJSON) },
	}
	addChaosFlags(command, &options, &asJSON)
	command.Flags().StringSliceVar(&options.Lasting.MetaKinds, "meta-faults", chaos.ListLastingKinds(), "`kinds` of fault of the metadata servers")
	command.Flags().StringSliceVar(&options.Lasting.StorageKinds, "storage-faults", chaos.ListLastingKinds(), "`kinds` of fault of the storage servers")
	return command
}

// addChaosFlags takes the flags' defaults from options.
func addChaosFlags(command *cobra.Command, options *chaos.Options, asJSON *bool) {
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "an empty `directory` for the cluster and the histories (default: a temporary one)")
	flags.IntVar(&options.MetaCount, "meta", options.MetaCount, "number of metadata servers")
	flags.IntVar(&options.StorageCount, "storage", options.StorageCount, "number of storage servers")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "number of client processes")
	flags.StringVar(&options.FrontEndExecutable, "front-end-binary", "", "blindfs `executable` of the mounts and WebDAV servers, to check another version (default: this one)")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the faults and the calls")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "how long to inject faults at least")
	flags.BoolVar(asJSON, "json", false, "print JSON")
}

func runChaos(command *cobra.Command, options chaos.Options, asJSON bool) (err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	isTemporary := options.Directory == ""
	if isTemporary {
		if options.Directory, err = os.MkdirTemp("", "blindfs-chaos-"); err != nil {
			return err
		}
	}
	options.Progress = command.ErrOrStderr()
	report, err := chaos.Run(command.Context(), options)
	if err == nil {
		err = printChaosReport(command.OutOrStdout(), report, asJSON)
	}
	if err != nil && command.Context().Err() == nil && !errors.Is(err, errcode.InvalidArgument) {
		return fmt.Errorf("%w; logs and histories are in %s", err, options.Directory)
	}
	if isTemporary {
		err = errors.Join(err, os.RemoveAll(options.Directory))
	}
	return err
}

func newChaosLoadCommand(app *application) *cobra.Command {
	var options chaos.LoadOptions
	var historyPath string
	var duration time.Duration
	var exitsWithInput, usesWebDAV, usesSMB bool
	command := &cobra.Command{
		Use:   "load --name NAME --history FILE",
		Short: "Make racing calls on an existing cluster and record them",
		Long: `Load creates files whose names start with NAME in the root of the configured volume, and records every
call on them. Processes on several machines share the files if they have the same NAME and
--process-count, and synchronized clocks. Histories are not synced, so those machines must keep power.

With --mount, --smb or --webdav, the calls go through that front end of the configured volume. Number up to
eight such processes among themselves, and give a --write-back mount --clients 1.`,
		Example: "  blindfs chaos load --name run1 --history 0.jsonl --process-index 0 --process-count 2 --timeout 5m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, clientConfig, err := app.loadClientConfig()
			if err != nil {
				return err
			}
			if usesWebDAV {
				if options.WebDAVURL = os.Getenv(chaos.WebDAVVariable); options.WebDAVURL == "" {
					return errcode.New(errcode.InvalidArgument, "--webdav needs %s=http://USER:PASSWORD@ADDRESS/", chaos.WebDAVVariable)
				}
			}
			if usesSMB {
				if options.SMBURL = os.Getenv(chaos.SMBVariable); options.SMBURL == "" {
					return errcode.New(errcode.InvalidArgument, "--smb needs %s=smb://USER:PASSWORD@ADDRESS/SHARE", chaos.SMBVariable)
				}
			}
			if info, err := os.Stat(historyPath); err == nil && info.Size() > 0 {
				return errcode.New(errcode.Exists, "history %s is not empty", historyPath)
			}
			log, err := os.OpenFile(historyPath, os.O_WRONLY|os.O_CREATE, 0o600)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if duration > 0 {
				defer time.AfterFunc(duration, cancel).Stop()
			}
			if exitsWithInput {
				cancelAtEndOfInput(command, cancel)
			}
			options.Volume = file.Volume
			return errors.Join(chaos.RunLoad(ctx, clientConfig, history.NewRecorder(log), options), log.Close())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "prefix of the files; a new one for each load")
	flags.StringVar(&historyPath, "history", "", "new `file` that records the calls")
	flags.IntVar(&options.ClientCount, "clients", 64, "number of clients in each process")
	flags.IntVar(&options.ProcessIndex, "process-index", 0, "index of this process, from 0")
	flags.IntVar(&options.ProcessCount, "process-count", 1, "number of processes of the load")
	flags.Uint64Var(&options.Seed, "seed", 1, "selects the calls")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to run; 0 runs until interrupted")
	flags.BoolVar(&exitsWithInput, "exit-on-stdin-close", false, "stop at the end of standard input, to end with a supervisor")
	flags.StringVar(&options.ClientName, "client-name", chaos.DefaultClientName, "`prefix` of the clients' names in the history")
	flags.StringVar(&options.Mountpoint, "mount", "", "make system calls on the mount at this `directory`")
	flags.BoolVar(&options.IsUntraceable, "untraceable", false, "hide the system calls from a mount that lacks CAP_SYS_PTRACE")
	flags.BoolVar(&usesWebDAV, "webdav", false, "send requests to the URL in $"+chaos.WebDAVVariable+", which includes the user and password")
	flags.BoolVar(&usesSMB, "smb", false, "send requests to the share in $"+chaos.SMBVariable+", which includes the user and password")
	flags.BoolVar(&options.IsExtended, "extended", false, "add zeros and repeated bytes, locks, conditional calls and new connections")
	flags.DurationVar(&options.ClockOffset, "clock-offset", 0, "error of the SDK clients' wall clocks")
	command.MarkFlagsMutuallyExclusive("mount", "smb", "webdav")
	requireFlags(command, "name", "history")
	return command
}

func newChaosCheckCommand(app *application) *cobra.Command {
	var options chaos.CheckOptions
	var asJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the histories of a finished load against the cluster",
		Long: `Check takes the histories of all processes of one load. It demands that the cluster becomes healthy,
that the histories and a read-back of every file are linearizable, that no call failed or took longer
than --max-delay, and that fsck finds three good copies of every block.`,
		Example: "  blindfs chaos check --clock-skew 5ms 0.jsonl 1.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.ConfigPath, options.HistoryPaths = app.configPath, arguments
			report, err := chaos.Check(command.Context(), options)
			if err != nil {
				return err
			}
			return printChaosReport(command.OutOrStdout(), report, asJSON)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.ClockSkew, "clock-skew", 0, "largest difference between the clocks of the load's machines and this one")
	flags.DurationVar(&options.MaxDelay, "max-delay", chaos.PromisedDelay, "longest acceptable call")
	flags.BoolVar(&options.AllowErrors, "allow-errors", false, "accept failed calls, if the cluster had no quorum for longer than the load's --timeout")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, method := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[method], escapeText(method)))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// printChaosReport returns an error if a promise was broken.
func printChaosReport(output io.Writer, report *chaos.Report, asJSON bool) (err error) {
	if len(report.Violations) > 0 {
		err = fmt.Errorf("%d checks failed", len(report.Violations))
	}
	if asJSON {
		return errors.Join(err, printJSON(output, report))
	}
	table, counts := newTable(output), report.CallCounts
	fmt.Fprintf(table, "Clients\t%d, with up to %d calls at once on one of %d files\n", report.ClientCount, report.PeakConcurrency, report.FileCount)
	fmt.Fprintf(table, "Successful calls\t%d appends, %d writes, %d truncates, %d reads, %d stats\n",
		counts[history.Append], counts[history.Write], counts[history.Truncate], counts[history.Read], counts[history.Stat])
	if len(report.MethodCounts) > 0 {
		fmt.Fprintf(table, "By method\t%s\n", formatCounts(report.MethodCounts))
		fmt.Fprintf(table, "  refused in a race\t%s\n", formatCounts(report.RefusalCounts))
	}
	fmt.Fprintf(table, "Other calls\t%d returned an error, %d never returned\n", report.ErrorCount, report.InterruptedCount)
	fmt.Fprintf(table, "Longest call\t%v\n", report.LongestCall.Round(time.Millisecond))
	if len(report.Faults) > 0 {
		fmt.Fprintf(table, "  while only clients failed\t%v\n", report.LongestCallWithoutServerFault.Round(time.Millisecond))
		fmt.Fprintf(table, "Faults\t%d\n", len(report.Faults))
	}
	fmt.Fprintf(table, "Blocks checked by fsck\t%d\n\n", report.CheckedBlockCount)
	for _, omission := range report.Omissions {
		fmt.Fprintln(table, "NOT CHECKED", omission)
	}
	for _, violation := range report.Violations {
		for line := range strings.SplitSeq("FAILED "+violation, "\n") {
			fmt.Fprintln(table, escapeText(line))
		}
	}
	if err == nil {
		fmt.Fprintln(table, "PASSED linearizability, read-back, locks, availability, delay, convergence and fsck")
	}
	return errors.Join(err, table.Flush())
}
