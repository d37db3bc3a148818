package storage

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const (
	// maxFetchBytes bounds the fetches in flight, since a client's put can queue behind all of them. Each
	// counts as at least minFetchBytes, which bounds their number.
	maxFetchBytes = 4 * maxFragmentSize
	minFetchBytes = maxFetchBytes / 32
	// While more than busyPutCount client puts wait for the disk, each fetch first waits for busyDelay.
	busyPutCount = 256
	busyDelay    = 10 * time.Millisecond
	// peerPenalty is the time for which a peer that failed to answer is asked last.
	peerPenalty = 30 * time.Second
)

// peerHistory records when each peer last failed to answer.
type peerHistory struct {
	mutex        failstop.Mutex
	failureTimes map[uint32]time.Time
}

func (history *peerHistory) recordFailure(server uint32) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	if history.failureTimes == nil {
		history.failureTimes = map[uint32]time.Time{}
	}
	history.failureTimes[server] = time.Now()
}

// listPeers returns the other holders of group in the order in which to ask them: at random, to
// spread the load, but those that are down or failed recently last.
func (history *peerHistory) listPeers(current *assignment, group uint32) []uint32 {
	holders := placement.ListHolders(current.Groups[group])
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	var preferred, others []uint32
	history.mutex.Lock()
	defer history.mutex.Unlock()
	for _, server := range holders {
		switch {
		case server == current.self:
		case current.Servers[server].Down || time.Since(history.failureTimes[server]) < peerPenalty:
			others = append(others, server)
		default:
			preferred = append(preferred, server)
		}
	}
	return slices.Concat(preferred, others)
}

// fetchAll fetches sets concurrently and returns an error, or nil, for each. It abandons the
// rest once the disk is full.
func (s *Server) fetchAll(ctx context.Context, sets []blockSet) []error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errs := make([]error, len(sets))
	var fetches sync.WaitGroup
	for index, set := range sets {
		size := max(getBlocksSize(set.blocks), minFetchBytes)
		if s.fetchBytes.Acquire(ctx, size) != nil {
			errs[index] = context.Cause(ctx)
			continue
		}
		fetches.Go(func() {
			defer s.fetchBytes.Release(size)
			for r := range set.key.Ranges(set.blocks) {
				errs[index] = selectFetchError(errs[index], s.fetchRange(ctx, r))
			}
			if errors.Is(errs[index], errcode.NoSpace) {
				cancel(errs[index])
			}
		})
	}
	fetches.Wait()
	return errs
}

// selectFetchError merges the outcomes of two fetches. The result is DataMissing only if neither
// failed for a reason that may pass.
func selectFetchError(first, second error) error {
	if first == nil || (second != nil && errors.Is(first, errcode.DataMissing)) {
		return second
	}
	return first
}

// fetchRange copies r from a holder of its group, or else from one of formerHolders. It returns DataMissing only
// if every peer lacks one of its blocks.
func (s *Server) fetchRange(ctx context.Context, r fragment.Range, formerHolders ...uint32) error {
	if s.activePuts.Load() > busyPutCount {
		if err := periodic.Sleep(ctx, busyDelay); err != nil {
			return err
		}
	}
	current := s.assignment.Load()
	var failure error = errcode.New(errcode.DataMissing, "no server of group %d has block %d of file %s under write ID %s", r.Group, r.FirstBlock, r.File, r.WriteID)
	answerCount := 0
	for _, peer := range append(s.peers.listPeers(current, r.Group), formerHolders...) {
		sealedBlocks, err := s.readPeer(ctx, current.Servers[peer], r)
		switch {
		case err == nil:
			if err := s.fetchRate.WaitN(ctx, len(sealedBlocks)); err != nil {
				return err
			}
			return s.storeCopy(ctx, r, sealedBlocks)
		case errors.Is(err, errcode.DataMissing) || errors.Is(err, errcode.Corrupt):
			answerCount++
		case ctx.Err() != nil:
			return context.Cause(ctx)
		default:
			s.peers.recordFailure(peer)
			failure = err
		}
	}
	if r.BlockCount == 1 || answerCount == 0 {
		return failure
	}
	// A peer refuses a range for one bad block, and different peers can have different bad blocks.
	head, tail := r, r
	head.BlockCount /= 2
	tail.FirstBlock, tail.BlockCount = r.FirstBlock+uint64(head.BlockCount), r.BlockCount-head.BlockCount
	err := s.fetchRange(ctx, head, formerHolders...)
	if err != nil && !errors.Is(err, errcode.DataMissing) {
		return err
	}
	return selectFetchError(err, s.fetchRange(ctx, tail, formerHolders...))
}

func (s *Server) readPeer(ctx context.Context, peer *wire.StorageServer, r fragment.Range) ([]byte, error) {
	if peer.Address == "" || s.pool.GetServerStatus(peer.Address, rpc.RoleStorage).Unresponsive {
		return nil, errcode.New(errcode.Unavailable, "storage server %q at %q does not answer", peer.Name, peer.Address)
	}
	ctx, cancel := progress.WithTimeout(ctx, s.config.CallTimeout)
	defer cancel()
	response, err := wire.Get.Call(ctx, s.pool, peer.Address, &wire.GetRequest{Ranges: []*wire.FragmentRange{encodeRange(r)}})
	if err != nil {
		return nil, err
	}
	if len(response.SealedBlocks) != getRangeSize(r) {
		return nil, errcode.New(errcode.Internal, "storage server %q returned %d bytes, expected %d", peer.Name, len(response.SealedBlocks), getRangeSize(r))
	}
	return response.SealedBlocks, nil
}

// storeCopy durably stores committed blocks. They stay unconfirmed until resolveOrphans sees them,
// because the feed may have deleted the range while it was being fetched. If garbage holds the space
// that they need, it waits for that space, and gets it before new puts do.
func (s *Server) storeCopy(ctx context.Context, r fragment.Range, sealedBlocks []byte) error {
	done := make(chan error, 1)
	for deadline := time.Now().Add(maxSpaceWait); ; {
		s.store.Put(r, fragment.Operation{}, sealedBlocks, false, func(err error) { done <- err })
		err := <-done
		if !s.isShortageTemporary(err) || time.Now().After(deadline) {
			return err
		}
		s.repairPriority.extend()
		if periodic.Sleep(ctx, spaceRetryDelay) != nil {
			return err
		}
	}
}
