package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/bench"
)

const (
	demoPath        = "/merger-plans.txt"
	demoText        = "We acquire Example Corp on Monday."
	demoClientCount = 32
	demoDuration    = 8 * time.Second
	demoDataSize    = 64 << 20
)

// demo is one run of the demo command.
type demo struct {
	output     io.Writer
	executable string
	cluster    *devcluster.Cluster
	app        *application
	connection *connection
	volume     *vfs.Volume
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run the main job on a temporary cluster while processes are killed",
		Long: `Demo starts a temporary cluster, runs the mixed workload while it kills a client and two servers,
verifies every byte, shows what the servers stored, and cleans up. It needs neither root nor FUSE.`,
		Example: "  blindfs demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "blindfs-demo-")
			if err != nil {
				return err
			}
			d := &demo{output: command.OutOrStdout()}
			return errors.Join(d.run(command.Context(), directory), os.RemoveAll(directory))
		},
	}
}

func (d *demo) printf(message string, arguments ...any) {
	fmt.Fprintf(d.output, message+"\n", arguments...)
}

func (d *demo) run(ctx context.Context, directory string) (err error) {
	if d.executable, err = os.Executable(); err != nil {
		return err
	}
	configureGarbageCollector(benchMemoryLimit)
	d.printf("1. Starting 3 metadata servers and 4 storage servers, each its own process.")
	options := devcluster.Options{Directory: directory, Executable: d.executable, MetaCount: 3, StorageCount: 4, Attached: true}
	if d.cluster, err = devcluster.Up(ctx, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.KillAll()) }()
	d.app = &application{configPath: d.cluster.ConfigPath()}
	if d.connection, err = d.app.connect(ctx); err != nil {
		return err
	}
	defer d.connection.Close()
	if d.volume, err = d.connection.openVolume(ctx, ""); err != nil {
		return err
	}

	d.printf("2. Writing %q to %s.", demoText, demoPath)
	if err := d.volume.WriteFile(ctx, demoPath, []byte(demoText), 0o644); err != nil {
		return err
	}
	d.printf("3. Running small writes, appends, truncates and reads from %d clients for %v.", demoClientCount, demoDuration)
	result, err := d.runLoad(ctx)
	if err != nil {
		return err
	}
	d.printf("")
	if err := errors.Join(printBenchResult(d.output, result), checkAnswers(result)); err != nil {
		return err
	}
	text, err := d.volume.ReadFile(ctx, demoPath)
	if err != nil {
		return err
	}
	if string(text) != demoText {
		return errcode.New(errcode.Corrupt, "%s has %d bytes that differ from the %d written", demoPath, len(text), len(demoText))
	}
	d.printf("\n4. A fresh client verified all %s: no wrong answer. %s is unchanged.", formatBytes(result.VerifiedBytes), demoPath)
	d.printf("5. What the servers stored for %s:", demoPath)
	if err := d.showCiphertext(ctx); err != nil {
		return err
	}
	return d.searchDisks()
}

// runLoad runs the benchmark, and injects the faults during its measurement.
func (d *demo) runLoad(ctx context.Context) (*bench.Result, error) {
	file, err := d.app.loadConfig()
	if err != nil {
		return nil, err
	}
	options := bench.Config{Workload: "mixed", ClientCount: demoClientCount, Warmup: time.Second / 2, Duration: demoDuration, DataSize: demoDataSize, SharedFraction: bench.DefaultSharedFraction}
	if options.Connect, err = newBenchConnector(file); err != nil {
		return nil, err
	}
	var faults errgroup.Group
	options.OnMeasure = func() func() {
		faults.Go(func() error { return d.injectFaults(ctx) })
		return func() {}
	}
	result, err := bench.Run(ctx, options)
	return result, errors.Join(err, faults.Wait())
}

func (d *demo) injectFaults(ctx context.Context) error {
	for _, inject := range []func(context.Context) error{d.killClient, d.killStorageServer, d.killMetaLeader} {
		if err := periodic.Sleep(ctx, demoDuration/6); err != nil {
			return err
		}
		if err := inject(ctx); err != nil {
			return err
		}
	}
	return nil
}

// killClient kills a process that has uploaded part of a replacement for the demo's file.
func (d *demo) killClient(ctx context.Context) error {
	process := exec.CommandContext(ctx, d.executable, "put", "--config", d.cluster.ConfigPath(), "-", demoPath)
	input, err := process.StdinPipe()
	if err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	_, err = io.CopyN(input, rand.Reader, 12<<20)
	err = errors.Join(err, process.Process.Kill())
	_ = process.Wait() // It reports the kill.
	if err == nil {
		d.printf("   kill -9 %d: a client, partway through replacing %s", process.Process.Pid, demoPath)
	}
	return err
}

func (d *demo) killStorageServer(context.Context) error {
	return d.killNode(d.cluster.StorageNodes()[0].ID, "a storage server")
}

func (d *demo) killMetaLeader(ctx context.Context) error {
	status, err := d.connection.getStatus(ctx)
	if err != nil {
		return err
	}
	leader := slices.MaxFunc(status.Nodes, func(a, b nodeReport) int { return len(a.LedGroups) - len(b.LedGroups) })
	return d.killNode(leader.ID, fmt.Sprintf("the metadata server that leads Raft groups %v", leader.LedGroups))
}

func (d *demo) killNode(id, description string) error {
	node, err := d.cluster.GetNode(id)
	if err != nil {
		return err
	}
	d.printf("   kill -9 %d: %s, %s", node.PID, id, description)
	return d.cluster.Kill(id)
}

// showCiphertext fetches the file's only block as a storage server holds it.
func (d *demo) showCiphertext(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	info, err := d.volume.Stat(ctx, demoPath)
	if err != nil {
		return err
	}
	id, meta := format.FileID(info.Sys().(*vfs.Attributes).ID), d.connection.Meta()
	cluster, err := meta.GetCluster(ctx)
	if err != nil {
		return err
	}
	request := &wire.ListGroupRequest{
		Shard: format.GetFileShard(id, cluster.ShardCount),
		Group: format.GetPlacementGroup(id, 0, uint32(len(cluster.Placement.Groups))),
	}
	for {
		page, err := metaclient.Call(ctx, meta, request.Shard, wire.ListGroup, request)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(page.Ranges, func(blocks *wire.FragmentRange) bool { return bytes.Equal(blocks.File, id[:]) }); index >= 0 {
			pool := rpc.NewPool(d.connection.config.Network)
			defer pool.Close()
			return replica.New(pool, meta).Get(ctx, &wire.GetRequest{Ranges: page.Ranges[index : index+1]}, func(sealed []byte) error {
				d.printf("   file ID   %v\n   size      %d sealed bytes (the true length is %d)\n   content   % x ...", id, len(sealed), info.Size(), sealed[:20])
				return nil
			})
		}
		if request.PageToken = page.NextPageToken; len(request.PageToken) == 0 {
			return errcode.New(errcode.DataMissing, "placement group %d has no block of file %v", request.Group, id)
		}
	}
}

// searchDisks stops the servers and fails if one of their files holds the file's name or text.
func (d *demo) searchDisks() error {
	d.connection.Close()
	if err := d.cluster.KillAll(); err != nil {
		return err
	}
	var byteCount int64
	for _, node := range d.cluster.Nodes() {
		err := filepath.WalkDir(filepath.Dir(node.DataDirectory), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			if bytes.Contains(content, []byte(demoText)) || bytes.Contains(content, []byte(demoPath[1:])) {
				return fmt.Errorf("%s contains the name or text of %s", path, demoPath)
			}
			byteCount += int64(len(content))
			return err
		})
		if err != nil {
			return err
		}
	}
	d.printf("   Neither its name nor its text is in the %s of the servers' files and logs.", formatBytes(byteCount))
	return nil
}
