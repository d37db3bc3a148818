package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/bench"
)

func newBenchCommand(app *application) *cobra.Command {
	var (
		options     bench.Config
		dataSize    = sizeFlag(2 << 30)
		asJSON      bool
		profilePath string
		devicePaths []string
	)
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a workload and verify every answer",
		Long: `Bench runs a workload in a new directory of the configured volume, verifies every read, reads all
data back through a fresh client and deletes it. Each client has its own session, connections and
cache, and one operation in flight. The exit code is 7 if any answer was wrong.`,
		Example: `  blindfs bench --workload mixed --clients 64 --duration 20s
  blindfs bench --workload mixed --clients 512 --rate 40000 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.DataSize, options.Log = int64(dataSize), command.ErrOrStderr()
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if err := options.Validate(); err != nil {
				return err
			}
			file, err := app.loadConfig()
			if err != nil {
				return err
			}
			files := []*config.File{file}
			for _, path := range devicePaths {
				device, err := config.Load(path)
				if err != nil {
					return err
				}
				device.Timeout = file.Timeout
				files = append(files, device)
			}
			if options.Connect, err = newBenchConnector(files...); err != nil {
				return err
			}
			if profilePath != "" {
				profile, err := os.Create(profilePath)
				if err != nil {
					return err
				}
				defer profile.Close()
				options.OnMeasure = func() func() {
					cobra.CheckErr(pprof.StartCPUProfile(profile)) // It fails only if another profile is running.
					return pprof.StopCPUProfile
				}
			}
			configureGarbageCollector(benchMemoryLimit)
			adviseHugeHeap()
			configureLoadGenerator(file.MetaAddresses)
			result, err := bench.Run(command.Context(), options)
			if result == nil {
				return err
			}
			if asJSON {
				return errors.Join(err, printJSON(command.OutOrStdout(), result), checkAnswers(result))
			}
			return errors.Join(err, printBenchResult(command.OutOrStdout(), result), checkAnswers(result))
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Workload, "workload", "mixed", "one of "+strings.Join(bench.ListWorkloads(), ", "))
	flags.IntVar(&options.ClientCount, "clients", 64, "number of clients")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of the measurement")
	flags.DurationVar(&options.Warmup, "warmup", 2*time.Second, "length of the load before the measurement")
	flags.TimeVar(&options.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "extend the warm-up until this RFC 3339 `time`, to align several processes")
	flags.Float64Var(&options.Rate, "rate", 0, "offered operations per second, mutations for mixed (default: a closed loop)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the operations and data (default: random)")
	flags.Var(&dataSize, "data-size", "total size of the large files")
	flags.BoolVar(&options.UniformOffsets, "uniform-offsets", false, "choose large files and their blocks uniformly (default: by a Zipf distribution)")
	flags.Float64Var(&options.SharedFraction, "shared-fraction", bench.DefaultSharedFraction, "fraction of the large files that have four writers")
	flags.StringArrayVar(&devicePaths, "extra-device", nil, "configuration `file` of a further device that can write the volume; repeat it for each")
	flags.BoolVar(&options.KeepFiles, "keep-files", false, "do not delete the files, so that fsck can check them")
	flags.BoolVar(&options.Timeline, "timeline", false, "also report each second")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the measurement to this `file`")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

// newBenchConnector returns a bench.Config.Connect for the volume of the first of files.
func newBenchConnector(files ...*config.File) (_ func(context.Context, int64) (bench.Volume, func(), error), err error) {
	devices := make([]client.Config, len(files))
	for index, file := range files {
		if devices[index], err = file.ClientConfig(); err != nil {
			return nil, err
		}
	}
	return bench.NewConnector(files[0].Volume, devices...), nil
}

func checkAnswers(result *bench.Result) error {
	if result.WrongAnswers > 0 {
		return errcode.New(errcode.Corrupt, "%d wrong answers with seed %d", result.WrongAnswers, result.Seed)
	}
	return nil
}

func printBenchResult(output io.Writer, result *bench.Result) error {
	table := newTable(output)
	fmt.Fprintln(table, "\tOPS/S\tBYTES/S\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS\tERRORS\tWRONG\tBACKLOG\tSTEPS/OP\tMESSAGES/OP\tBYTES/OP")
	printRow := func(name string, f bench.Figures) {
		fmt.Fprintf(table, "%s\t%.0f\t%s\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t%.2f\t%.2f\t%s\n",
			name, f.OpsPerSecond, formatBytes(f.BytesPerSecond), f.P50, f.P99, f.P999, f.Max, f.Errors, f.WrongAnswers, f.Backlog,
			f.StepsPerOp, f.MessagesPerOp, formatBytes(f.WireBytesPerOp))
	}
	printRow(result.Workload, result.Figures)
	for _, name := range slices.Sorted(maps.Keys(result.ByType)) {
		printRow("  "+name, result.ByType[name])
	}
	for index, figures := range result.Timeline {
		printRow(fmt.Sprintf("second %d", index+1), figures)
	}
	fmt.Fprintln(table, "\nPHASE\tOPS WITH IT\tP50 MS\tP99 MS\tMEAN MS\tMEAN MS IN THE SLOWEST 1%")
	for _, p := range result.Phases {
		fmt.Fprintf(table, "%s\t%.1f%%\t%.2f\t%.2f\t%.2f\t%.2f\n", p.Name, 100*p.Fraction, p.P50, p.P99, p.Mean, p.TailMean)
	}
	if len(result.ServerLoadPerOp) > 0 {
		var total bench.MethodLoad
		for _, load := range result.ServerLoadPerOp {
			total.Requests, total.Bytes = total.Requests+load.Requests, total.Bytes+load.Bytes
		}
		fmt.Fprintf(table, "Per operation, all servers together handled %.2f requests and %s.\n", total.Requests, formatBytes(total.Bytes))
	}
	for _, role := range slices.Sorted(maps.Keys(result.CPUMicrosecondsPerOp)) {
		fmt.Fprintf(table, "CPU time per operation, %s: %.0f µs\n", role, result.CPUMicrosecondsPerOp[role])
	}
	return table.Flush()
}
