package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ErrReplicaUnreachable is wrapped by a DataMissing error for which one replica could not be asked. The
// version was probably deleted, since a put needs two replicas. A caller that knows the version to be
// referenced can retry, because the only copy may be on that replica.
var ErrReplicaUnreachable = errors.New("one replica is unreachable")

// Get reads exact block versions, and returns nil once verify has accepted them. verify runs on the
// calling goroutine, possibly several times, on a buffer of the right size that it may keep.
//
// A replica whose data verify rejects is reported only after another replica's was accepted, so a wrong
// key cannot condemn good copies. If no replica has acceptable data under the latest map, the error is
// that of verify, or Corrupt, or DataMissing. Otherwise Get retries until ctx ends.
func (c *Client) Get(ctx context.Context, request *wire.GetRequest, verify func(sealedBlocks []byte) error) error {
	return c.getLocated(ctx, request, verify, locateRange)
}

// GetPredicted is a Get of versions that may have been deleted. It asks each replica at most once, and fails as
// soon as two lack a block, since a lookup is then the faster way.
func (c *Client) GetPredicted(ctx context.Context, request *wire.GetRequest, verify func(sealedBlocks []byte) error) error {
	r, err := c.newReader(ctx, request, locateRange)
	if err != nil {
		return err
	}
	r.isPrediction = true
	if _, err = r.readHedged(ctx, request, verify); err != nil && ctx.Err() != nil {
		return retry.NewTimeoutError(ctx, "get blocks from a storage server", err)
	}
	return err
}

// ProbeBlocks is a Get for a caller that will put the blocks if the error is DataMissing. It does not wait for the
// previous servers of a group that are down, since they get no put and may never return.
func (c *Client) ProbeBlocks(ctx context.Context, request *wire.GetRequest) error {
	return c.getLocated(ctx, request, func([]byte) error { return nil }, func(cluster *wire.ClusterInfo, blocks *wire.FragmentRange) location {
		l := locateRange(cluster, blocks)
		l.previous = slices.DeleteFunc(l.previous, (*wire.StorageServer).GetDown)
		return l
	})
}

func (c *Client) newReader(ctx context.Context, request *wire.GetRequest, locate func(*wire.ClusterInfo, *wire.FragmentRange) location) (reader, error) {
	for _, blocks := range request.GetRanges() {
		if err := validateRange(blocks); err != nil {
			return reader{}, err
		}
	}
	if blockCount := countBlocks(request.GetRanges()); blockCount == 0 || blockCount > format.FragmentBlocks {
		return reader{}, errcode.New(errcode.InvalidArgument, "read has %d blocks, expected 1 to %d", blockCount, format.FragmentBlocks)
	}
	cluster, err := c.meta.GetCluster(ctx)
	if err != nil {
		return reader{}, err
	}
	return reader{client: c, location: locate(cluster, request.Ranges[0]), rotation: c.rotation.Add(1), restartDelay: retryDelay}, nil
}

func (c *Client) getLocated(ctx context.Context, request *wire.GetRequest, verify func([]byte) error, locate func(*wire.ClusterInfo, *wire.FragmentRange) location) error {
	r, err := c.newReader(ctx, request, locate)
	if err != nil {
		return err
	}
	backoff := newBackoff()
	for {
		cause := r.read(ctx, request, verify)
		if cause == nil || errcode.GetCode(cause) == errcode.Closed {
			return cause
		}
		cluster, err := c.meta.RefreshCluster(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if err == nil {
			if latest := locate(cluster, request.Ranges[0]); !latest.hasSameServers(r.location) {
				r.location = latest
				continue
			}
		}
		if err == nil && !retry.IsTransient(cause) {
			return cause
		}
		if !backoff.Wait(ctx) {
			return retry.NewTimeoutError(ctx, "get blocks from a storage server", cause)
		}
	}
}

func countBlocks(ranges []*wire.FragmentRange) (blockCount int) {
	for _, blocks := range ranges {
		blockCount += int(blocks.BlockCount)
	}
	return blockCount
}

// reader is the state of one Get.
type reader struct {
	client       *Client
	location     location
	rotation     uint32
	restartDelay time.Duration
	isPrediction bool
}

// read asks each replica for the whole request. If none has all blocks, which can happen because each range
// was put on its own two servers or each copy has another damaged block, it assembles them from several replicas.
func (r *reader) read(ctx context.Context, request *wire.GetRequest, verify func([]byte) error) error {
	isIncomplete, err := r.readHedged(ctx, request, verify)
	if !isIncomplete || countBlocks(request.Ranges) == 1 {
		return err
	}
	// verify takes only the whole, so a rejection cannot be attributed. Each replica is preferred once.
	for range r.location.current {
		r.rotation++
		var sealedBlocks []byte
		if sealedBlocks, err = r.readHalves(ctx, request.Ranges, nil); err != nil {
			return err
		}
		if err = verify(sealedBlocks); err == nil {
			return nil
		}
	}
	return err
}

// bisectRanges splits between ranges, or inside the only one.
func bisectRanges(ranges []*wire.FragmentRange) [2][]*wire.FragmentRange {
	if middle := (len(ranges) + 1) / 2; len(ranges) > 1 {
		return [2][]*wire.FragmentRange{ranges[:middle], ranges[middle:]}
	}
	head, tail := proto.CloneOf(ranges[0]), proto.CloneOf(ranges[0])
	head.BlockCount /= 2
	tail.FirstBlock, tail.BlockCount = tail.FirstBlock+uint64(head.BlockCount), tail.BlockCount-head.BlockCount
	return [2][]*wire.FragmentRange{{head}, {tail}}
}

// readHalves appends the two or more unverified blocks of ranges to sealedBlocks, by bisection.
func (r *reader) readHalves(ctx context.Context, ranges []*wire.FragmentRange, sealedBlocks []byte) ([]byte, error) {
	for _, half := range bisectRanges(ranges) {
		isIncomplete, err := r.readHedged(ctx, &wire.GetRequest{Ranges: half}, func(part []byte) error {
			sealedBlocks = append(sealedBlocks, part...)
			return nil
		})
		if isIncomplete && countBlocks(half) > 1 {
			sealedBlocks, err = r.readHalves(ctx, half, sealedBlocks)
		}
		if err != nil {
			return nil, err
		}
	}
	return sealedBlocks, nil
}
