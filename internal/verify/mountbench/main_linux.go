// Command mountbench measures any shared file system through its mounts, and verifies what it reads.
// deploy/benchmark/compare_mounts.sh runs it, and docs/mount-performance.md has the results.
//
// The first mount prepares the input of a workload and reads its output back. The measured calls go to the other
// mounts, so they start with empty caches, and no result is verified from the cache of the mount that wrote it.
package main

import (
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "mountbench", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newDelayCommand(), newReportCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var r runner
	var names []string
	command := &cobra.Command{
		Use:   "run DIRECTORY DIRECTORY...",
		Short: "Run workloads in one empty directory, given by its path on each mount, and print JSON lines",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, directories []string) error {
			r.directories, r.output = directories, json.NewEncoder(command.OutOrStdout())
			return r.runWorkloads(names)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&names, "workloads", defaultWorkloads, "workloads, in order")
	flags.StringVar(&r.system, "system", "blindfs", "name of the report's column")
	flags.DurationVar(&r.duration, "duration", 10*time.Second, "length of each workload that measures a rate, except W4")
	flags.IntVar(&r.fileMiB, "file-mib", 32, "size of each file of W1-W3, and of each database")
	flags.IntVar(&r.mailboxMiB, "mailbox-mib", 24, "initial size of each mailbox")
	flags.IntVar(&r.documentCount, "documents", 64, "documents of each of 32 jobs")
	flags.IntVar(&r.largeFileMiB, "large-file-mib", 1024, "size of the file of W4")
	flags.IntVar(&r.packageCount, "packages", 20, "directories of 10 files in the source tree")
	flags.IntVar(&r.transactionCount, "transactions", 50, "SQLite transactions")
	return command
}

func newDelayCommand() *cobra.Command {
	var addresses []string
	var roundTrip time.Duration
	command := &cobra.Command{
		Use:   "delay --addresses A,B -- COMMAND...",
		Short: "Run a command in a network namespace that reaches only the given loopback addresses, with a delay (root)",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return runWithDelay(addresses, roundTrip, arguments) },
	}
	command.Flags().StringSliceVar(&addresses, "addresses", nil, "TCP addresses of the servers")
	command.Flags().DurationVar(&roundTrip, "round-trip", 30*time.Millisecond, "added round-trip time")
	return command
}

func newReportCommand() *cobra.Command {
	var roundTrip time.Duration
	command := &cobra.Command{
		Use:   "report SYSTEM...",
		Short: "Turn the output of runs, on standard input, into a Markdown table with factors over the first system",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, systems []string) error {
			return writeReport(command.OutOrStdout(), command.InOrStdin(), systems, roundTrip)
		},
	}
	command.Flags().DurationVar(&roundTrip, "round-trip", 0, "show times as multiples of this one, which bounds the round trips from above")
	return command
}
