// Package fsck checks that the storage servers hold every block that the maps reference.
//
// It needs no key and runs beside client traffic. It reads every replica of every listed range, and
// reports a block only if a shard still references it after the read failed, so a version that was
// superseded during the check is never reported.
//
// The unit of progress is one page of a listing. Its result enters the Checkpoint together with the
// token of the next page, so a resumed check neither skips a block nor counts one twice.
package fsck

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// MaxProblems is the number of problems of each kind that a Report lists. The counts include all.
const MaxProblems = 1000

// listingConcurrency is the number of listings in progress. It spreads the reads over the storage servers.
const listingConcurrency = 16

// Options configures a check. The zero value checks presence and checksums.
type Options struct {
	// Authenticate, if set, returns an error unless every block of sealedBlocks is authentic. It is
	// called concurrently, for each replica, and returns nil for a volume whose keys it lacks.
	Authenticate func(ctx context.Context, blocks *wire.FragmentRange, sealedBlocks []byte) error
	// Checkpoint, if set, is the state from which the check starts. Check updates it.
	Checkpoint *Checkpoint
	// OnProgress, if set, is called after each update of Checkpoint, which it may read. An error ends the check.
	OnProgress func() error
	// Concurrency is the number of concurrent reads from storage servers. The default is 32.
	Concurrency int
	// CallTimeout limits each call to a server, apart from its time on a slow link. The default is 5 s.
	CallTimeout time.Duration
	// OutageTimeout is how long a block without a good copy waits for a server that does not answer. The check
	// then fails, because the block may be intact. The default is 30 s.
	OutageTimeout time.Duration
}

// Report is the result of a check.
type Report struct {
	// BlockCount is the number of referenced blocks that were checked.
	BlockCount uint64 `json:"block_count"`
	// UnreadableBlockCount is the number of blocks of which no server supplied a good copy.
	UnreadableBlockCount uint64 `json:"unreadable_block_count"`
	// UnderReplicatedBlockCount is the number of blocks with one or two good copies.
	UnderReplicatedBlockCount uint64    `json:"under_replicated_block_count"`
	Unreadable                []Problem `json:"unreadable"`
	UnderReplicated           []Problem `json:"under_replicated"`
	// LostFiles has every unreadable block, by the file's ID in hexadecimal.
	LostFiles map[string]*LostFile `json:"lost_files,omitempty"`
}

// LostFile lists the unreadable blocks of a file. They can belong to its current state or to snapshots.
type LostFile struct {
	Volume format.VolumeID `json:"volume"`
	Runs   []LostRun       `json:"runs"`
}

// LostRun is consecutive unreadable blocks of one fragment.
type LostRun struct {
	FirstBlock uint64 `json:"first_block"`
	BlockCount uint32 `json:"block_count"`
	WriteID    []byte `json:"write_id"`
}

func (report *Report) addLostRun(volume format.VolumeID, file string, run LostRun) {
	if report.LostFiles == nil {
		report.LostFiles = map[string]*LostFile{}
	}
	lost := report.LostFiles[file]
	if lost == nil {
		report.LostFiles[file] = &LostFile{volume, []LostRun{run}}
	} else if last := &lost.Runs[len(lost.Runs)-1]; last.FirstBlock+uint64(last.BlockCount) == run.FirstBlock &&
		run.FirstBlock%format.FragmentBlocks != 0 && bytes.Equal(last.WriteID, run.WriteID) {
		last.BlockCount += run.BlockCount
	} else {
		lost.Runs = append(lost.Runs, run)
	}
}

func (report *Report) merge(other *Report) {
	appendProblems := func(problems, added []Problem) []Problem {
		problems = append(problems, added...)
		return problems[:min(len(problems), MaxProblems)]
	}
	report.BlockCount += other.BlockCount
	report.UnreadableBlockCount += other.UnreadableBlockCount
	report.UnderReplicatedBlockCount += other.UnderReplicatedBlockCount
	report.Unreadable = appendProblems(report.Unreadable, other.Unreadable)
	report.UnderReplicated = appendProblems(report.UnderReplicated, other.UnderReplicated)
	for file, lost := range other.LostFiles {
		for _, run := range lost.Runs {
			report.addLostRun(lost.Volume, file, run)
		}
	}
}

// Problem is a run of referenced blocks with fewer than three good copies.
type Problem struct {
	Volume     format.VolumeID `json:"volume"`
	File       string          `json:"file"`
	FirstBlock uint64          `json:"first_block"`
	BlockCount uint32          `json:"block_count"`
	CopyCount  int             `json:"copy_count"`
	// Cause names the servers without a good copy, and their errors.
	Cause string `json:"cause"`
}

func (p Problem) String() string {
	return fmt.Sprintf("volume %016x file %s blocks %d-%d: %d good copies: %s",
		uint64(p.Volume), p.File, p.FirstBlock, p.FirstBlock+uint64(p.BlockCount)-1, p.CopyCount, p.Cause)
}

type checker struct {
	Options
	pool *rpc.Pool
	meta *metaclient.Client

	readSlots         *semaphore.Weighted
	timedOutAddresses sync.Map
	timedOutReplicas  sync.Map // of groupReplica

	mutex sync.Mutex // guards Checkpoint
}

// Check reads everything that the cluster references. An error means that the check is incomplete; the
// Report then covers the pages that were completed. A replica that fails authentication beside a good
// one is reported to its server for repair.
func Check(ctx context.Context, pool *rpc.Pool, meta *metaclient.Client, options Options) (*Report, error) {
	options.Checkpoint = cmp.Or(options.Checkpoint, &Checkpoint{})
	options.CallTimeout = cmp.Or(options.CallTimeout, 5*time.Second)
	options.OutageTimeout = cmp.Or(options.OutageTimeout, 30*time.Second)
	c := &checker{Options: options, pool: pool, meta: meta, readSlots: semaphore.NewWeighted(int64(cmp.Or(options.Concurrency, 32)))}
	return &c.Checkpoint.Report, c.checkListings(ctx)
}

func (c *checker) checkListings(ctx context.Context) error {
	cluster, err := c.refreshCluster(ctx)
	if err != nil {
		return err
	}
	if err := c.Checkpoint.bindCluster(cluster); err != nil {
		return err
	}
	groupCount := len(cluster.Placement.GetGroups())
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(listingConcurrency)
	for _, index := range c.Checkpoint.listIncomplete() {
		if err := taskContext.Err(); err != nil {
			return cmp.Or(tasks.Wait(), err)
		}
		c.mutex.Lock()
		token := c.Checkpoint.startListing(index)
		c.mutex.Unlock()
		request := &wire.ListGroupRequest{Shard: uint32(1 + index/groupCount), Group: uint32(index % groupCount), PageToken: token}
		tasks.Go(func() error { return c.checkListing(taskContext, index, request) })
	}
	return tasks.Wait()
}

func (c *checker) checkListing(ctx context.Context, index int, request *wire.ListGroupRequest) error {
	for {
		page, err := callShard(ctx, c, request.Shard, wire.ListGroup, request)
		if err != nil {
			return fmt.Errorf("list group %d of shard %d: %w", request.Group, request.Shard, err)
		}
		report, err := c.checkPage(ctx, request.Shard, request.Group, page.Ranges)
		if err != nil {
			return err
		}
		if err := c.completePage(index, page.NextPageToken, report); err != nil || len(page.NextPageToken) == 0 {
			return err
		}
		request = &wire.ListGroupRequest{Shard: request.Shard, Group: request.Group, PageToken: page.NextPageToken}
	}
}

func (c *checker) checkPage(ctx context.Context, shard, group uint32, ranges []*wire.FragmentRange) (*Report, error) {
	batches := splitIntoBatches(ranges)
	reports := make([]Report, len(batches))
	tasks, taskContext := errgroup.WithContext(ctx)
	for index, batch := range batches {
		if c.readSlots.Acquire(taskContext, 1) != nil {
			break
		}
		tasks.Go(func() error {
			defer c.readSlots.Release(1)
			return c.checkBatch(taskContext, shard, group, batch, &reports[index])
		})
	}
	// A canceled read must not count as a missing copy.
	if err := cmp.Or(tasks.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	total := &Report{}
	for index := range reports {
		total.merge(&reports[index])
	}
	return total, nil
}

func (c *checker) completePage(listingIndex int, nextPageToken []byte, report *Report) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Checkpoint.addPage(listingIndex, nextPageToken, report)
	if c.OnProgress == nil {
		return nil
	}
	return c.OnProgress()
}

func (c *checker) refreshCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	ctx, cancel := progress.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return c.meta.RefreshCluster(ctx)
}

func callShard[Request, Response any](ctx context.Context, c *checker, shard uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := progress.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return metaclient.Call(ctx, c.meta, shard, method, request)
}
