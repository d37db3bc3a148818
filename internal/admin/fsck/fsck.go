// Package fsck checks that the storage servers hold every block that the maps reference.
//
// It needs no key and runs beside client traffic. It reads every replica of every listed range, and
// reports a block only if a shard still references it after the read failed, so a version that was
// superseded during the check is never reported.
package fsck

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// MaxProblems is the number of problems of each kind that a Report lists. The counts include all.
const MaxProblems = 1000

// Options configures a check. The zero value checks presence and checksums.
type Options struct {
	// Authenticate, if set, returns an error unless every block of sealedBlocks is authentic. It is
	// called concurrently, for each replica, and returns nil for a volume whose keys it lacks.
	Authenticate func(ctx context.Context, blocks *wire.FragmentRange, sealedBlocks []byte) error
	// OnProgress, if set, is called after each placement group.
	OnProgress func(checkedGroupCount, groupCount int)
	// Concurrency is the number of ranges that are read at once. The default is 32.
	Concurrency int
	// CallTimeout limits each call to a server. The default is 5 s.
	CallTimeout time.Duration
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

	timedOutAddresses sync.Map

	mutex  sync.Mutex
	report Report
}

// Check reads everything that the cluster references. An error means that the check could not be
// completed; what it found is in the Report. A replica that fails authentication beside a good one
// is reported to its server for repair.
func Check(ctx context.Context, pool *rpc.Pool, meta *metaclient.Client, options Options) (*Report, error) {
	options.Concurrency = cmp.Or(options.Concurrency, 32)
	options.CallTimeout = cmp.Or(options.CallTimeout, 5*time.Second)
	c := &checker{Options: options, pool: pool, meta: meta}
	cluster, err := c.refreshCluster(ctx)
	if err != nil {
		return nil, err
	}
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(options.Concurrency)
	listErr := c.listRanges(checkContext, cluster, func(shard, group uint32, blocks *wire.FragmentRange) {
		checks.Go(func() error { return c.checkRange(checkContext, shard, group, blocks) })
	})
	if err := cmp.Or(checks.Wait(), listErr, ctx.Err()); err != nil {
		return nil, err
	}
	return &c.report, nil
}

func (c *checker) listRanges(ctx context.Context, cluster *wire.ClusterInfo, visit func(shard, group uint32, blocks *wire.FragmentRange)) error {
	groupCount := len(cluster.Placement.GetGroups())
	for group := range uint32(groupCount) {
		for shard := uint32(1); shard <= cluster.ShardCount; shard++ {
			for token, more := []byte(nil), true; more; more = len(token) > 0 {
				page, err := callShard(ctx, c, shard, wire.ListGroup, &wire.ListGroupRequest{Shard: shard, Group: group, PageToken: token})
				if err != nil {
					return fmt.Errorf("list group %d of shard %d: %w", group, shard, err)
				}
				for _, blocks := range page.Ranges {
					visit(shard, group, blocks)
				}
				token = page.NextPageToken
			}
		}
		if c.OnProgress != nil {
			c.OnProgress(int(group)+1, groupCount)
		}
	}
	return nil
}

func (c *checker) refreshCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return c.meta.RefreshCluster(ctx)
}

func callShard[Request, Response any](ctx context.Context, c *checker, shard uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	return metaclient.Call(ctx, c.meta, shard, method, request)
}
