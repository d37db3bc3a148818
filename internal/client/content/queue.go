package content

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// applyQueued submits the mutation to its file's queue until the combiner or this client has applied it, and
// returns its sealed result.
func (t *transaction) applyQueued(ctx context.Context) ([]byte, error) {
	defer t.file.store.leases.RecordQueuedChange(getLeasedObject(t.file.ID))()
	f, client := t.file, t.file.Volume.Client
	waitContext, cancel := client.WithTimeout(ctx)
	defer func() { cancel() }()
	for request := t.newSubmission(f.combinerID.Load()); ; {
		reply, err := t.submit(waitContext, request)
		switch {
		case err != nil:
			if errors.Is(err, errcode.StaleKeyEpoch) {
				t.staleCopy = request.Queued
			}
			return nil, err
		case reply.Applied:
			f.isShared.Store(true)
			t.recordAppliedGeneration(reply.AppliedGeneration)
			return reply.SealedResult, nil
		case reply.CombinerId != 0:
			f.combinerID.Store(reply.CombinerId)
			request = t.newSubmission(reply.CombinerId)
		case reply.RefusedBlockCount != 0:
			if err := t.checkSharedRefusal(waitContext, reply); err != nil {
				return nil, err
			}
		case reply.ProbeBlock != nil:
			index := reply.ProbeBlock.FirstBlock
			request = proto.CloneOf(request)
			request.CanProbeStorage = !client.Storage().ProbeQuorum(waitContext, f.newFragmentRange(extent{first: index, end: index + 1}))
		case reply.Grant != nil:
			f.combinerID.CompareAndSwap(request.Queued.CombinerId, 0)
			if result, err := t.applyUnderLease(ctx, reply.Grant, request.CandidateId); err != nil || result.isApplied {
				return result.sealedResult, err
			}
			request = t.newSubmission(0)
		case reply.RecallId != 0 && request.RecallId != nil:
			request = proto.CloneOf(request)
			request.RecallId = &reply.RecallId
		}
		if reply.InProgress || reply.Grant != nil {
			cancel()
			waitContext, cancel = client.WithTimeout(ctx)
		}
	}
}

func (t *transaction) submit(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	f := t.file
	f.awaitStalledTransfer(ctx)
	if err := ctx.Err(); err != nil {
		return nil, errcode.New(errcode.Unavailable, "wait in the queue of file %v: %v", f.ID, err)
	}
	if err := t.operation.MarkSent(ctx); err != nil {
		return nil, err
	}
	return session.CallWithBlocks(ctx, f.Volume.Client, rpc.Transfer{Direction: rpc.Upload, BlockCount: len(request.Queued.SealedOperation) / format.BlockSize}, f.Shard, wire.Submit, request)
}

// newSubmission returns a request that carries the mutation for a combiner, unless combinerID is 0 or only
// this client may apply it.
func (t *transaction) newSubmission(combinerID uint64) *wire.SubmitRequest {
	f, client := t.file, t.file.Volume.Client
	request := &wire.SubmitRequest{
		Volume:      uint64(f.Volume.ID),
		File:        f.ID[:],
		Queued:      &wire.QueuedOperation{Operation: t.operation.ID},
		Range:       getCoveringRange(t.mutations),
		Relay:       f.engine.getRelayMode(),
		RoundTripUs: client.GetRoundTripMicroseconds(),
	}
	if client.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
		request.RecallId = new(uint64)
	}
	request.AttributeVersion = t.mode.version
	request.ExpectsNoFreeze = t.expectedFreezes != nil && t.expectedFreezes.Count == 0
	request.MayYield, request.LeaseHolderId = t.canYield(), f.store.leases.GetHolderID()
	request.CanProbeStorage = request.Relay == wire.RelayMode_RELAY_NONE || t.hasRelayFailed ||
		slices.ContainsFunc(t.mutations, func(m mutation) bool { return len(m.data) > format.MaxRelayBlocks*format.BlockSize })
	if len(t.mutations) != 1 || !t.mutations[0].isQueueable() || t.isCombiningDisabled || t.checks.rangeGuard != nil || t.checks.trashVersion != nil || t.checks.isTrashCopy {
		return request
	}
	if request.Queued.CopyNumber = uint32(t.disclosures.count); t.disclosures.canSealCopy() || t.hasStaleCopy(combinerID) {
		if request.CandidateId = session.NewNonce() | 1; combinerID != 0 {
			request.Queued = t.sealCopy(combinerID)
			if client.HasCachedMetaFeatureLevel(format.FeatureLevel3) {
				request.RequiredGeneration = f.selectRequiredGeneration(t.requiredGeneration, t.isSupersedingTruncate())
			}
		}
	}
	return request
}

// applyUnderLease commits the client's own mutations. If the leader then makes it the combiner, it continues
// under candidateID in the background.
func (t *transaction) applyUnderLease(ctx context.Context, grant *wire.Grant, candidateID uint64) (outcome, error) {
	attemptContext, yield := context.WithCancelCause(ctx)
	defer yield(nil)
	held := t.file.newLease(candidateID, yield)
	result, err := t.commitGrant(attemptContext, held, grant, nil)
	if err != nil && errors.Is(context.Cause(attemptContext), errYielded) {
		return outcome{}, t.yieldLease(ctx, held)
	}
	switch {
	case result.isApplied && result.next != nil:
		t.file.startCombiner(held, t.operation.NewSuccessor(), result.next)
	case errors.Is(err, errcode.NoSpace):
		held.releaseRefused(t.disclosures.lastBlockCount)
	default:
		held.stop(!result.isApplied)
		// On a slow link, the lease's renewals wait behind the blocks of a relayed commit until it has expired.
		t.hasRelayFailed = t.hasRelayFailed || !result.isApplied
	}
	return result, err
}

// commitGrant applies the transaction's mutations and then the queued ones to the state in grant.
func (t *transaction) commitGrant(ctx context.Context, held *lease, grant *wire.Grant, queued []mutation) (outcome, error) {
	held.setID(grant.Lease)
	ctx, stopObserving := held.observeTransfers(ctx)
	defer stopObserving()
	t.lease = held
	defer func() { t.lease = nil }()
	// The count from before the wait in the queue would conflict again and again.
	if grant.EndedFreezes.GetCount() > t.expectedFreezes.GetCount() {
		if err := t.checkName(ctx, grant.EndedFreezes); err != nil {
			return outcome{}, err
		}
	}
	if err := t.recheckMode(ctx, grant.ModeVersion); err != nil {
		return outcome{}, err
	}
	current, err := t.file.openMap(ctx, grant.Current)
	if err != nil {
		return outcome{}, err
	}
	mutations := slices.Concat(t.mutations, queued)
	held.beginTransfer(getBaseIndices(mutations, current.state))
	defer held.endTransfer()
	if len(t.mutations) > 1 {
		current = nil // It has only the first and last block of the submitted range.
	}
	start, err := t.loadBase(ctx, mutations, current, fetchUrgent)
	if err != nil {
		return outcome{}, err
	}
	for {
		result, err := t.attemptCommit(ctx, start, queued)
		if !errors.Is(err, errcode.StaleKeyEpoch) {
			return result, err
		}
		// The same draft under the new key discloses nothing more. Another lease would cost each of its appends a draft.
		held.noteProgress()
		if err := t.prepareRetry(ctx, err); err != nil {
			return outcome{}, err
		}
		held.noteProgress()
		held.endTransfer()
		held.beginTransfer(start.indices)
	}
}
