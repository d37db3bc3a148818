package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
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
	// Seed selects the order, targets and durations of the faults, and the clients' calls.
	Seed uint64
	// Duration is how long faults are injected at least. The run goes on until each kind has occurred.
	Duration time.Duration
	// Progress receives a line per fault.
	Progress io.Writer
}

// runner is the state of one Run.
type runner struct {
	Options
	cluster    *devcluster.Cluster
	connection *client.Client
	start      time.Time
	// clients and historyPaths belong to the goroutine that injects client faults.
	clients      []*devcluster.Process
	historyPaths []string

	mutex  sync.Mutex
	faults []Fault
}

// Run starts a cluster and clients, injects faults, and checks the result as Check does. No process
// outlives it.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if options.MetaCount < 3 || options.StorageCount < minStorageCount || options.ClientCount < 2 || options.ClientCount > maxClientCount {
		return nil, errcode.New(errcode.InvalidArgument, "%d metadata servers, %d storage servers and %d clients requested, expected at least 3, at least %d, and 2 to %d",
			options.MetaCount, options.StorageCount, options.ClientCount, minStorageCount, maxClientCount)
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
	if r.connection, _, err = dial(ctx, r.cluster.ConfigPath()); err != nil {
		return nil, err
	}
	defer r.connection.Close()
	if err := r.runLoadWithFaults(ctx); err != nil {
		return nil, err
	}
	r.printProgress("checking %d histories", len(r.historyPaths))
	return Check(ctx, CheckOptions{Executable: r.Executable, ConfigPath: r.cluster.ConfigPath(), HistoryPaths: r.historyPaths, Faults: r.faults})
}

func (r *runner) getClusterOptions(metaCount, storageCount int) devcluster.Options {
	return devcluster.Options{
		Directory: r.Directory, Executable: r.Executable, MetaCount: metaCount, StorageCount: storageCount, Attached: true, Environment: getEnvironment(),
		Layout: deployment.Layout{CacheBytes: serverCacheBytes, SessionTimeout: sessionTimeout, EvictionDelay: evictionDelay},
	}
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
	if err := r.waitUntilLoadRuns(ctx); err != nil {
		return err
	}
	r.printProgress("%d metadata servers, %d storage servers and %d clients are running", r.MetaCount, r.StorageCount, r.ClientCount)
	if err := r.injectFaults(ctx); err != nil {
		return err
	}

	// A client whose call hangs is killed, and so reported below.
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, r.killClients)()
	for _, process := range r.clients {
		process.CloseInput()
	}
	for index, process := range r.clients {
		if err := process.Wait(); err != nil {
			return r.describeClientError(index, err)
		}
	}
	return nil
}

// waitUntilLoadRuns returns once each client has had a mutation acknowledged.
func (r *runner) waitUntilLoadRuns(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for index, path := range r.historyPaths {
		for _, err := ReadHistories([]string{path}); err != nil; _, err = ReadHistories([]string{path}) {
			if sleep(ctx, burstInterval) != nil {
				return r.describeClientError(index, err)
			}
		}
	}
	return nil
}

func (r *runner) startClient(index int) error {
	output, err := os.OpenFile(r.getClientPath(index, ".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	// The history exists even if the process is killed before it opens it.
	historyPath := r.getClientPath(index, fmt.Sprintf("-%d.jsonl", len(r.historyPaths)))
	if err := os.WriteFile(historyPath, nil, 0o600); err != nil {
		return err
	}
	command := exec.Command(r.Executable, "chaos", "load", "--config", r.cluster.ConfigPath(), "--name", "chaos", "--history", historyPath,
		"--seed", strconv.FormatUint(r.Seed+uint64(len(r.historyPaths)), 10), "--clients", "1", "--duration", "0", "--exit-on-stdin-close",
		"--process-index", strconv.Itoa(index), "--process-count", strconv.Itoa(r.ClientCount))
	command.Stdout, command.Stderr, command.Env = output, output, append(os.Environ(), getEnvironment()...)
	r.historyPaths = append(r.historyPaths, historyPath)
	r.clients[index], err = devcluster.StartProcess(command)
	return err
}

func (r *runner) killClients() {
	for _, process := range r.clients {
		if process != nil {
			_ = process.Kill()
		}
	}
}

func (r *runner) getClientPath(index int, suffix string) string {
	return filepath.Join(r.cluster.Directory(), "clients", getClientName(index)+suffix)
}

func (r *runner) describeClientError(index int, err error) error {
	output, _ := os.ReadFile(r.getClientPath(index, ".log"))
	return fmt.Errorf("%s: %w; its output: %s", getClientName(index), err, output)
}

func (r *runner) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.start).Seconds(), fmt.Sprintf(format, arguments...))
}
