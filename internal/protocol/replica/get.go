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
	r, err := c.newReader(ctx, request, reader{})
	if err != nil {
		return err
	}
	return r.readWithRetries(ctx, request, verify)
}

// GetBorrowed is a Get whose verify must not keep the buffer.
func (c *Client) GetBorrowed(ctx context.Context, request *wire.GetRequest, verify func(sealedBlocks []byte) error) error {
	r, err := c.newReader(ctx, request, reader{isBorrowing: true})
	if err != nil {
		return err
	}
	return r.readWithRetries(ctx, request, verify)
}

// PendingGet is a GetBorrowed whose first request has been sent. It ends with Finish or Abandon.
type PendingGet hedgedRead

// StartGet does not block. It returns nil if it cannot send the request at once.
func (c *Client) StartGet(ctx context.Context, request *wire.GetRequest) *PendingGet {
	if validateGet(request) != nil {
		return nil
	}
	r := reader{isBorrowing: true}
	if r.initialize(c, c.meta.GetCachedCluster(), request); len(r.location.current) == 0 {
		return nil
	}
	h := r.newHedgedRead(request)
	h.Start(ctx, c.pool, h)
	return (*PendingGet)(h)
}

// Finish is the rest of GetBorrowed.
func (g *PendingGet) Finish(ctx context.Context, verify func(sealedBlocks []byte) error) error {
	r := g.reader
	r.started = (*hedgedRead)(g)
	return r.readWithRetries(ctx, g.request, verify)
}

// GetPredicted is a GetBorrowed of versions that may have been deleted. It asks each replica at most once, and fails as
// soon as two lack a block, since a lookup is then the faster way.
func (c *Client) GetPredicted(ctx context.Context, request *wire.GetRequest, verify func(sealedBlocks []byte) error) error {
	r, err := c.newReader(ctx, request, reader{isBorrowing: true, isPrediction: true})
	if err != nil {
		return err
	}
	if _, err = r.readHedged(ctx, request, verify); err != nil && ctx.Err() != nil {
		return retry.NewTimeoutError(ctx, "get blocks from a storage server", err)
	}
	return err
}

// ProbeBlocks is a Get for a caller that will put the blocks if the error is DataMissing. It does not wait for the
// previous servers of a group that are down, since they get no put and may never return.
func (c *Client) ProbeBlocks(ctx context.Context, request *wire.GetRequest) error {
	r, err := c.newReader(ctx, request, reader{isBorrowing: true, skipsDownPrevious: true})
	if err != nil {
		return err
	}
	return r.readWithRetries(ctx, request, func([]byte) error { return nil })
}

func validateGet(request *wire.GetRequest) error {
	for _, blocks := range request.GetRanges() {
		if err := validateRange(blocks); err != nil {
			return err
		}
	}
	if blockCount := countBlocks(request.GetRanges()); blockCount == 0 || blockCount > format.FragmentBlocks {
		return errcode.New(errcode.InvalidArgument, "read has %d blocks, expected 1 to %d", blockCount, format.FragmentBlocks)
	}
	return nil
}

// newReader completes r, which has only options.
func (c *Client) newReader(ctx context.Context, request *wire.GetRequest, r reader) (reader, error) {
	if err := validateGet(request); err != nil {
		return r, err
	}
	cluster, err := c.meta.GetCluster(ctx)
	if err == nil {
		r.initialize(c, cluster, request)
	}
	return r, err
}

func (r *reader) initialize(c *Client, cluster *wire.ClusterInfo, request *wire.GetRequest) {
	r.client, r.rotation, r.restartDelay = c, c.rotation.Add(1), retryDelay
	r.location = r.locateRequest(cluster, request)
}

func (r *reader) locateRequest(cluster *wire.ClusterInfo, request *wire.GetRequest) location {
	l := r.client.locateRange(cluster, request.Ranges[0])
	if r.skipsDownPrevious {
		l.previous = slices.DeleteFunc(slices.Clone(l.previous), func(s *server) bool { return s.Down })
	}
	return l
}

func (r *reader) readWithRetries(ctx context.Context, request *wire.GetRequest, verify func([]byte) error) error {
	backoff := newBackoff()
	for {
		cause := r.read(ctx, request, verify)
		if cause == nil || errcode.GetCode(cause) == errcode.Closed {
			return cause
		}
		cluster, err := r.client.meta.RefreshCluster(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if err == nil {
			if latest := r.locateRequest(cluster, request); !latest.hasSameServers(r.location) {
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
	// started is the first hedgedRead if that has begun already, or nil.
	started *hedgedRead

	isPrediction, isBorrowing, skipsDownPrevious bool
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
		if sealedBlocks, err = r.readHalves(ctx, request, nil); err != nil {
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

// readHalves appends the two or more unverified blocks of request to sealedBlocks, by bisection.
func (r *reader) readHalves(ctx context.Context, request *wire.GetRequest, sealedBlocks []byte) ([]byte, error) {
	for _, ranges := range bisectRanges(request.Ranges) {
		half := &wire.GetRequest{Ranges: ranges, IsPrefetch: request.IsPrefetch, IsMirror: request.IsMirror}
		isIncomplete, err := r.readHedged(ctx, half, func(part []byte) error {
			sealedBlocks = append(sealedBlocks, part...)
			return nil
		})
		if isIncomplete && countBlocks(ranges) > 1 {
			sealedBlocks, err = r.readHalves(ctx, half, sealedBlocks)
		}
		if err != nil {
			return nil, err
		}
	}
	return sealedBlocks, nil
}
