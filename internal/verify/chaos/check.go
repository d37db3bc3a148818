package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/history"
)

const (
	// PromisedDelay is the longest that a crashed client may delay other writers (P4).
	PromisedDelay = 30 * time.Second
	// recoveryTimeout bounds each wait for servers to catch up.
	recoveryTimeout    = 3 * time.Minute
	statusPollInterval = 200 * time.Millisecond
	readBackChunkSize  = 64 << 10
	readBackFileCount  = 16
)

// CheckOptions configures Check.
type CheckOptions struct {
	// Executable is the blindfs binary, and ConfigPath the administrator's client.toml.
	Executable, ConfigPath string
	// HistoryPaths are the logs of all processes of one load, which has ended.
	HistoryPaths []string
	// ClockSkew bounds the difference between the clocks of the load's machines and this one.
	ClockSkew time.Duration
	// MaxDelay bounds the duration of every call. Zero selects PromisedDelay.
	MaxDelay time.Duration
	// AllowErrors accepts calls that failed, for a load during which there was no quorum.
	AllowErrors bool
	// Faults exempts a paused client's calls from MaxDelay and from the need to succeed.
	Faults []Fault
}

// Check waits until the cluster is healthy, reads back every file of a load, and judges the histories.
// A broken promise is in the report; an error means that there is no verdict.
func Check(ctx context.Context, options CheckOptions) (*Report, error) {
	operations, err := ReadHistories(options.HistoryPaths)
	if err != nil {
		return nil, err
	}
	connection, volumeName, err := dial(ctx, options.ConfigPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	volume, err := connection.OpenVolume(ctx, volumeName)
	if err != nil {
		return nil, err
	}

	report := newReport(operations, options.Faults)
	report.checkCalls(operations, cmp.Or(options.MaxDelay, PromisedDelay), options.AllowErrors)
	report.addViolation("locks", checkLockedWrites(operations))
	report.addViolation("convergence", waitForStatus(ctx, connection, (*wire.ClusterStatus).GetHealthy))
	// The reads must follow every recorded call by any clock.
	if err := sleep(ctx, options.ClockSkew); err != nil {
		return nil, err
	}
	operations = report.checkZeroedPageTails(operations)
	reads, err := readBack(ctx, volume, operations)
	report.addViolation("read-back", err)
	report.addViolation("linearizability", history.Check(append(operations, reads...), history.Options{ClockSkew: options.ClockSkew}))
	report.addViolation("fsck", report.runFsck(ctx, options))
	return report, context.Cause(ctx)
}

// ReadHistories returns the operations in the logs at paths. It fails if none is an acknowledged mutation.
func ReadHistories(paths []string) (operations []history.Operation, err error) {
	for _, path := range paths {
		log, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		logged, err := history.ReadLog(log)
		log.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		operations = append(operations, logged...)
	}
	if !slices.ContainsFunc(operations, isAcknowledgedMutation) {
		return nil, fmt.Errorf("%d histories hold %d calls but no acknowledged mutation, so there is nothing to check", len(paths), len(operations))
	}
	return operations, nil
}

func isAcknowledgedMutation(operation history.Operation) bool {
	return operation.Kind.IsMutation() && operation.Outcome == history.Succeeded
}

func dial(ctx context.Context, configPath string) (connection *client.Client, volumeName string, err error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, "", err
	}
	clientConfig, err := file.ClientConfig()
	if err != nil {
		return nil, "", err
	}
	connection, err = client.Dial(ctx, clientConfig)
	return connection, file.Volume, err
}

// waitForStatus polls the cluster's status until isReady accepts it.
func waitForStatus(ctx context.Context, connection *client.Client, isReady func(*wire.ClusterStatus) bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var problems []string
	for {
		status, err := metaclient.Call(ctx, connection.Meta(), format.ClusterGroup, wire.GetStatus, &wire.Empty{})
		if err == nil {
			if problems = status.Problems; isReady(status) {
				return nil
			}
			err = sleep(ctx, statusPollInterval)
		}
		if err != nil {
			return fmt.Errorf("wait up to %v for the cluster to recover: %w; last problems: %s", recoveryTimeout, err, strings.Join(problems, "; "))
		}
	}
}

// readBack records the size of every file that was opened, every chunk that may hold data, and every entry.
func readBack(ctx context.Context, volume *client.Volume, operations []history.Operation) ([]history.Operation, error) {
	chunksByFile, entryGroups := map[string]map[int64]bool{}, map[string]bool{}
	for _, operation := range operations {
		if operation.Kind.IsOnEntries() {
			entryGroups[operation.File] = true
			continue
		}
		if chunksByFile[operation.File] == nil && operation.Outcome == history.Succeeded {
			chunksByFile[operation.File] = map[int64]bool{}
		}
		if chunks := chunksByFile[operation.File]; chunks != nil && operation.Kind.IsMutation() {
			for chunk := operation.Offset / readBackChunkSize; chunk <= (operation.Offset+int64(len(operation.Data)))/readBackChunkSize; chunk++ {
				chunks[chunk] = true
			}
		}
	}
	recorder := history.NewRecorder(nil)
	var group errgroup.Group
	group.SetLimit(readBackFileCount)
	for name, chunks := range chunksByFile {
		group.Go(func() error {
			if err := readBackFile(ctx, volume, recorder, name, chunks); err != nil {
				return fmt.Errorf("file %s: %w", name, err)
			}
			return nil
		})
	}
	for name := range entryGroups {
		for _, entry := range entryNames {
			group.Go(func() error { return readBackEntry(ctx, volume, recorder, name, entry) })
		}
	}
	err := group.Wait()
	return recorder.GetOperations(), err
}

func readBackEntry(ctx context.Context, volume *client.Volume, recorder *history.Recorder, group, entry string) error {
	return recorder.Record(history.Operation{Client: "read-back", File: group, Kind: history.Lookup, Entry: entry}, func(operation *history.Operation) error {
		info, err := volume.Lookup(ctx, format.RootID, getEntryName(group, entry))
		if operation.IsMissing = errors.Is(err, fs.ErrNotExist); operation.IsMissing {
			return nil
		} else if err != nil {
			return err
		}
		buffer := make([]byte, format.BlockSize)
		byteCount, err := volume.ReadAt(ctx, info.ID, buffer, 0)
		operation.Data = buffer[:byteCount]
		return err
	})
}

func readBackFile(ctx context.Context, volume *client.Volume, recorder *history.Recorder, name string, chunks map[int64]bool) error {
	info, err := volume.Lookup(ctx, format.RootID, name)
	if err != nil {
		return err
	}
	file, buffer := recorder.Open("read-back", name, volume, info.ID), make([]byte, readBackChunkSize)
	size, err := file.Stat(ctx)
	if err != nil {
		return err
	}
	chunks[size/readBackChunkSize] = true
	for _, chunk := range slices.Sorted(maps.Keys(chunks)) {
		if _, err := file.ReadAt(ctx, buffer, chunk*readBackChunkSize); err != nil {
			return err
		}
	}
	return nil
}

// runFsck runs the operator's command, and also demands three good copies of every block.
func (r *Report) runFsck(ctx context.Context, options CheckOptions) error {
	output, err := exec.CommandContext(ctx, options.Executable, "fsck", "--json", "--config", options.ConfigPath).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("%w: %s", err, exit.Stderr)
	} else if err != nil {
		return err
	}
	var result fsck.Report
	if err := json.Unmarshal(output, &result); err != nil {
		return err
	}
	if r.CheckedBlockCount = int64(result.BlockCount); result.UnderReplicatedBlockCount > 0 {
		return fmt.Errorf("%d of %d blocks have fewer than three good copies, such as %v", result.UnderReplicatedBlockCount, result.BlockCount, result.UnderReplicated[0])
	}
	return nil
}
