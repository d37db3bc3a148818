package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// The settings that let hundreds of processes share a machine, and timers expire within a short run.
const (
	serverCacheBytes = 8 << 20
	sessionTimeout   = 10 * time.Second
	evictionDelay    = 3 * time.Second
	// minStorageCount leaves three servers after one is drained.
	minStorageCount = 4
	maxClientCount  = 1000
)

func getEnvironment() []string { return []string{"GOMAXPROCS=2", "GOGC=100"} }

// Options configures Run.
type Options struct {
	// Executable is the blindfs binary. Directory is empty or absent, and receives the cluster and the histories.
	Executable, Directory                string
	MetaCount, StorageCount, ClientCount int
	// FrontEndExecutable is the binary of the mounts and WebDAV servers. The empty string selects Executable.
	FrontEndExecutable string
	// Seed selects the order, targets and durations of the faults, and the clients' calls.
	Seed uint64
	// Duration is how long faults are injected at least. The run goes on until each kind has occurred.
	Duration time.Duration
	// Lasting replaces the short faults by lasting ones, and extends the load.
	Lasting *LastingOptions
	// Progress receives a line per fault.
	Progress io.Writer
}

// runner is the state of one Run.
type runner struct {
	Options
	cluster    *devcluster.Cluster
	connection *client.Client
	start      time.Time
	// clients and frontEnds each belong to the goroutine that injects their faults.
	clients   []*devcluster.Process
	frontEnds []*frontEnd
	// Only lasting faults use proxy and foreignCluster.
	proxy          proxy
	foreignCluster *devcluster.Cluster

	mutex        sync.Mutex
	omissions    []string
	faults       []Fault
	historyPaths []string
}

// Run starts a cluster and clients, injects faults, and checks the result as Check does. No process
// outlives it.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.MetaCount < 3 || options.StorageCount < minStorageCount || options.ClientCount < 2 || options.ClientCount > maxClientCount {
		return nil, errcode.New(errcode.InvalidArgument, "%d metadata servers, %d storage servers and %d clients requested, expected at least 3, at least %d, and 2 to %d",
			options.MetaCount, options.StorageCount, options.ClientCount, minStorageCount, maxClientCount)
	}
	if options.Lasting != nil {
		if err := options.Lasting.validateKinds(); err != nil {
			return nil, err
		}
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "directory %s is not empty; a run erases and replaces data directories", options.Directory)
	}
	r := &runner{Options: options, start: time.Now(), clients: make([]*devcluster.Process, options.ClientCount)}
	r.cluster, err = devcluster.Up(ctx, r.getClusterOptions(options.MetaCount, options.StorageCount))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.KillAll()) }()
	ctx, stopProxy := context.WithCancel(ctx)
	defer stopProxy()
	if options.Lasting != nil {
		if err := r.prepareLastingFaults(ctx); err != nil {
			return nil, err
		}
	}
	if r.connection, _, err = dial(ctx, r.cluster.ConfigPath()); err != nil {
		return nil, err
	}
	defer r.connection.Close()
	if err := r.runLoadWithFaults(ctx); err != nil {
		return nil, err
	}
	r.printProgress("checking %d histories", len(r.historyPaths))
	if report, err = Check(ctx, CheckOptions{Executable: r.Executable, ConfigPath: r.cluster.ConfigPath(), HistoryPaths: r.historyPaths, Faults: r.faults}); err == nil {
		report.Omissions = r.omissions
	}
	return report, err
}

func (r *runner) getClusterOptions(metaCount, storageCount int) devcluster.Options {
	options := devcluster.Options{
		Directory: r.Directory, Executable: r.Executable, MetaCount: metaCount, StorageCount: storageCount, Attached: true, Environment: getEnvironment(),
		Layout: deployment.Layout{DriveCount: 2, CacheBytes: serverCacheBytes, SessionTimeout: sessionTimeout, EvictionDelay: evictionDelay},
	}
	if r.Lasting != nil {
		options.Layout.SessionTimeout = 0 // A slow link can end a session that has the short timeout.
	}
	return options
}

func (r *runner) runLoadWithFaults(ctx context.Context) error {
	defer r.killClients()
	if err := os.Mkdir(filepath.Join(r.cluster.Directory(), "clients"), 0o700); err != nil {
		return err
	}
	for index := range r.clients {
		if err := r.startClient(index); err != nil {
			return err
		}
	}
	r.frontEnds = r.selectFrontEnds()
	for index := range r.frontEnds {
		if err := r.startFrontEnd(ctx, index); err != nil {
			return err
		}
	}
	if err := r.waitUntilLoadRuns(ctx); err != nil {
		return err
	}
	r.printProgress("%d metadata servers, %d storage servers, %d clients and %d front ends are running", r.MetaCount, r.StorageCount, r.ClientCount, len(r.frontEnds))
	if err := r.injectFaults(ctx); err != nil {
		return err
	}

	// A client whose call hangs is killed, and so reported below.
	defer time.AfterFunc(recoveryTimeout, r.killHungClients).Stop()
	defer context.AfterFunc(ctx, r.killClients)()
	names, loads := r.getLoads()
	for _, process := range loads {
		process.CloseInput()
	}
	for index, process := range loads {
		if err := process.Wait(); err != nil {
			return r.describeClientError(names[index], errors.Join(err, r.describeHungCalls(names[index])))
		}
	}
	return nil
}

// waitUntilLoadRuns returns once each client has had a mutation acknowledged.
func (r *runner) waitUntilLoadRuns(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	names, _ := r.getLoads()
	for index, path := range r.historyPaths {
		for _, err := ReadHistories([]string{path}); err != nil; _, err = ReadHistories([]string{path}) {
			if sleep(ctx, burstInterval) != nil {
				return r.describeClientError(names[index], err)
			}
		}
	}
	return nil
}

func (r *runner) startClient(index int) (err error) {
	arguments := []string{"--clients", "1", "--process-index", strconv.Itoa(index), "--process-count", strconv.Itoa(r.ClientCount)}
	if r.Lasting != nil {
		arguments = append(arguments, "--clock-offset="+(time.Duration(index%3-1)*wrongClockOffset).String())
	}
	r.clients[index], err = r.startLoad(getClientName(index), arguments)
	return err
}

// startLoad starts 'chaos load' with a new history.
func (r *runner) startLoad(name string, arguments []string, environment ...string) (*devcluster.Process, error) {
	output, err := r.openClientLog(name)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	r.mutex.Lock()
	historyIndex := len(r.historyPaths)
	historyPath := r.getClientPath(name, fmt.Sprintf("-%d.jsonl", historyIndex))
	r.historyPaths = append(r.historyPaths, historyPath)
	r.mutex.Unlock()
	// The history exists even if the process is killed before it opens it.
	if err := os.WriteFile(historyPath, nil, 0o600); err != nil {
		return nil, err
	}
	command := exec.Command(r.Executable, "chaos", "load", "--config", r.cluster.ConfigPath(), "--name", "chaos", "--history", historyPath,
		"--seed", strconv.FormatUint(r.Seed+uint64(historyIndex), 10), "--duration", "0", "--exit-on-stdin-close")
	command.Args = append(command.Args, arguments...)
	if r.Lasting != nil {
		command.Args = append(command.Args, "--extended")
	}
	command.Stdout, command.Stderr, command.Env = output, output, slices.Concat(os.Environ(), getEnvironment(), environment)
	return devcluster.StartProcess(command)
}

// getLoads returns the processes that record calls, and their names, in the order of their first start.
func (r *runner) getLoads() (names []string, loads []*devcluster.Process) {
	for index, process := range r.clients {
		names, loads = append(names, getClientName(index)), append(loads, process)
	}
	for _, f := range r.frontEnds {
		names, loads = append(names, f.name), append(loads, f.load)
	}
	return names, loads
}

func (r *runner) killClients() {
	for _, process := range r.clients {
		if process != nil {
			_ = process.Kill()
		}
	}
	for _, f := range r.frontEnds {
		_ = r.killFrontEnd(f)
	}
}

func (r *runner) getClientPath(name, suffix string) string {
	return filepath.Join(r.cluster.Directory(), "clients", name+suffix)
}

func (r *runner) openClientLog(name string) (*os.File, error) {
	return os.OpenFile(r.getClientPath(name, ".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func (r *runner) describeClientError(name string, err error) error {
	output, _ := os.ReadFile(r.getClientPath(name, ".log"))
	return fmt.Errorf("%s: %w; its output: %s", name, err, output)
}

func (r *runner) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.start).Seconds(), fmt.Sprintf(format, arguments...))
}
