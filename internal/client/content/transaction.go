package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxOptimisticAppendSize is the size from which an append is not tried without the lease. Every block
// of an append depends on its offset, so a conflict wastes the whole upload.
const maxOptimisticAppendSize = 4 << 20

// minUploadCount is the number of uploads that a draft gets even if each outlasts the client's timeout.
const minUploadCount = 8

// transaction applies mutations to one file, in order and as one operation, in as many attempts as that
// takes.
type transaction struct {
	file   *file
	checks mutationChecks
	// mutations has more than one element only for a Batch, and is empty only for a combiner.
	mutations  []mutation
	isCreation bool
	// awaitApproval is nil, or the argument of CreateContentAfter.
	awaitApproval func() error
	condition     generationCondition
	// expectedFreezes is set if checks has a NameResolver. The path has led to the file since that many freezes had ended.
	expectedFreezes *wire.FreezeCount
	// nameCheckedOperation is the operation, and thus the session, in which the NameResolver has last returned the file.
	nameCheckedOperation *session.Operation
	mode                 modeCheck
	// draftOffset is where the first mutation takes effect in the last draft. It and lockConflictCount are for a RangeGuard.
	draftOffset       int64
	lockConflictCount int
	// requiredGeneration is that of the WriteHistory, and committedGeneration includes the applied operation, or is 0.
	requiredGeneration, committedGeneration uint64

	operation   *session.Operation
	retrier     session.Retrier
	disclosures disclosures
	// staleCopy is the last submission if it was refused with StaleKeyEpoch, or nil.
	staleCopy *wire.QueuedOperation
	// interior is the uploaded part of a large write that does not depend on the base, the result of
	// uploadPrefix during one attempt, or nil.
	interior *wire.Extent
	// isCombiningDisabled keeps the mutations from other clients: this client waits for a lease and applies them itself.
	isCombiningDisabled bool
	// hasRelayFailed keeps later attempts from using the relay.
	hasRelayFailed bool
	// hasRequiredRelay is set once an attempt has used it nevertheless.
	hasRequiredRelay bool
	// hasYielded is set once an attempt has given up its lease for other writers.
	hasYielded bool
	// lease is set while this client holds the file's lease.
	lease *lease
	// buffers holds the bases and drafts.
	buffers blockBuffers
}

// outcome is what the shard answered. The zero value means that the operation is still pending.
type outcome struct {
	isApplied    bool
	sealedResult []byte
	// isConflict is set if the base was refused, rather than the commit redirected to the queue.
	isConflict bool
	// next is set while this client is the file's combiner.
	next *wire.Grant
}

func (s *Store) newTransaction(id format.FileID, mutations ...mutation) *transaction {
	f := s.getFile(id)
	state := f.lastState.Load()
	isAfterTruncate := false
	for index := range mutations {
		m := &mutations[index]
		m.includesEnd = isAfterTruncate || mayReachEdge(state, m.getEnd())
		isAfterTruncate = isAfterTruncate || m.kind == kindTruncate
	}
	return &transaction{file: f, checks: s.checks, mutations: mutations}
}

// run applies the mutations at most once, and returns the offset at which the first took effect.
func (t *transaction) run(ctx context.Context) (offset int64, err error) {
	for index := range t.mutations {
		if err := t.mutations[index].validate(); err != nil {
			return 0, err
		}
	}
	defer t.buffers.release()
	t.enableNameCheck()
	if err := t.checkMode(ctx); err != nil {
		return 0, err
	}
	if len(t.mutations) == 1 && len(t.mutations[0].data) == 0 {
		return t.runAttempts(ctx) // A mutation without data may free space, so a full cluster must not delay it.
	}
	err = t.file.paceWrite(ctx, func() (err error) {
		offset, err = t.runAttempts(ctx)
		return err
	})
	return offset, err
}

// runAttempts is the retry loop of a mutation. Its attempts share one operation, so at most one of them applies.
func (t *transaction) runAttempts(ctx context.Context) (offset int64, err error) {
	var sealedResult []byte
	for {
		if t.operation == nil {
			if t.operation, err = t.file.BeginOperation(ctx, t.checks.guard); err != nil {
				return 0, err
			}
			t.retrier, t.interior = t.file.Volume.NewRetrier(), nil
		}
		if sealedResult, err = t.apply(ctx); err == nil {
			t.operation.Finish()
			break
		}
		if err = t.prepareRetry(ctx, err); err == nil {
			continue
		}
		if sealedResult, err = t.operation.Abandon(ctx, err); err == nil {
			break // An attempt had applied, and its reply was lost.
		}
		if !errors.Is(err, session.ErrReplaced) {
			return 0, err
		}
		t.operation = nil // No shard has seen it, so a new operation cannot apply the mutations twice.
	}
	if t.committedGeneration == 0 {
		t.recordOwnCommit(0, t.isSupersedingTruncate())
	}
	t.extendHistory()
	return t.file.openResult(ctx, t.operation.ID, &t.mutations[0], sealedResult)
}

// prepareRetry adds the limit on disclosures to the policy of session.Retrier.
func (t *transaction) prepareRetry(ctx context.Context, cause error) error {
	if errors.Is(cause, errDisclosureLimit) {
		return t.awaitExtraDraft(ctx)
	}
	if errors.Is(cause, errcode.StaleKeyEpoch) {
		t.interior = nil // Its blocks are sealed under the retired key.
	}
	return t.retrier.PrepareRetry(ctx, cause)
}

// apply is one attempt. It commits directly if it expects no other writer. Otherwise, or after a conflict, it goes
// through the file's queue, because repeated direct commits would lose to nearer clients every time.
// direct_commit.go has the exceptions.
func (t *transaction) apply(ctx context.Context) (sealedResult []byte, err error) {
	if err := t.checkHistory(ctx); err != nil {
		return nil, err
	}
	if err := t.checkOwnCommits(); err != nil {
		return nil, err
	}
	if err := t.checkModeAfterRecovery(ctx); err != nil {
		return nil, err
	}
	var result outcome
	mayPrecedeStores := t.mayPrecedeStores()
	if !mayPrecedeStores {
		result, err = t.applyToSelectedBase(ctx)
	}
	if mayPrecedeStores || result.isConflict && t.mutations[0].kind == kindEdit {
		result, err = t.applyToCurrentBase(ctx)
	}
	if err != nil || result.isApplied {
		return result.sealedResult, err
	}
	return t.applyQueued(ctx)
}

// applyToSelectedBase commits directly if selectBase returns a base.
func (t *transaction) applyToSelectedBase(ctx context.Context) (outcome, error) {
	start, err := t.selectBase(ctx)
	if err != nil || start == nil {
		return outcome{}, err
	}
	result, err := t.attemptCommit(ctx, start, nil)
	if t.isRefusedEdit(err) || errors.Is(err, errcode.TooLarge) && !t.isCreation { // Only a current base can refuse a mutation.
		result, err = outcome{isConflict: true}, nil
	}
	if err == nil && start.isPredicted && t.mutations[0].kind == kindWrite {
		t.file.backoff.recordPrediction(result.isApplied)
	}
	if err == nil && !result.isApplied {
		t.file.isShared.Store(true)
		t.file.engine.maps.recordMisprediction(t.file, start.indices)
	}
	return result, err
}

// selectBase returns the base of a direct commit, or nil if the queue is the faster way.
func (t *transaction) selectBase(ctx context.Context) (*base, error) {
	if t.isCreation {
		return &base{state: &fileState{Info: Info{BlockCount: 1}}}, nil
	}
	first := &t.mutations[0]
	// A truncate that conflicts takes two more round trips, and the queue at most one.
	isShared := t.file.isShared.Load() || first.kind == kindTruncate && t.file.hasOldForeignState()
	if t.disclosures.count > 0 {
		// An earlier attempt has used up some of the append's limited drafts (disclosure.go). A direct commit
		// could lose another to a conflict, which the queue's lease prevents.
		return nil, nil
	}
	if first.kind == kindWrite && t.file.backoff.isSuspended() {
		return t.loadBaseAndTestPrediction(ctx)
	}
	if !isShared && (first.kind != kindAppend || len(first.data) < maxOptimisticAppendSize) {
		if cached := t.getCachedBase(); cached != nil && areExtensionsAtEnd(t.mutations, cached.state.Size) {
			return cached, nil
		}
	}
	// These mutations need the current edge block, which costs a round trip either way. The queue returns it
	// together with a lease, so unlike the result of a lookup it is still current at the commit.
	if first.kind == kindAppend || first.kind == kindTruncate && isShared {
		return nil, nil
	}
	if predicted, err := t.predictBase(ctx); predicted != nil || err != nil {
		return predicted, err
	}
	return t.loadBase(ctx, t.mutations, nil, fetchNormal)
}

// attemptCommit runs steps 2 to 4 of the package comment: it applies the client's mutations and then the
// queued ones of others to start, uploads the draft and commits it. If the shard cannot use the upload, it repeats
// that here, because a new attempt would give up the lease.
func (t *transaction) attemptCommit(ctx context.Context, start *base, queued []mutation) (outcome, error) {
	t.file.store.noteEndedSessionRun(t.file.ID, start.state.Info)
	if err := t.checkCondition(ctx, start.state); err != nil {
		return outcome{}, err
	}
	if t.shouldDeferDisclosure(start) {
		defer func() { t.interior = nil }()
		if isLeaseHeld, err := t.uploadPrefix(ctx, start); !isLeaseHeld {
			return outcome{}, err
		}
	}
	if err := t.recordDraft(start); err != nil {
		return outcome{}, err
	}
	startTime := time.Now()
	for uploadCount := 1; ; uploadCount++ {
		keys := t.file.GetKeys()
		d, request, err := t.buildDraft(keys, start, queued)
		if err != nil {
			return outcome{}, err
		}
		t.disclosures.lastBlockCount = len(d.blocks)
		if err := t.uploadDraft(ctx, keys, d, request); err != nil {
			return outcome{}, err
		}
		t.lease.endTransfer()
		reply, err := t.commitDraft(ctx, keys, d, request)
		if !errors.Is(err, errUploadObsolete) {
			isConflict := reply.GetStatus() == wire.CommitResponse_CONFLICT
			return outcome{isApplied: isApplied(reply), sealedResult: reply.GetSealedResult(), isConflict: isConflict, next: reply.GetNext()}, err
		}
		if uploadCount >= minUploadCount && time.Since(startTime) > t.file.Volume.Client.Config().Timeout {
			return outcome{}, fmt.Errorf("%w: %w: shard %d has refused %d uploads for file %v", errcode.Unavailable, session.ErrAttemptLimit, t.file.Shard, uploadCount, t.file.ID)
		}
		t.interior, t.hasRelayFailed = nil, true
		t.lease.beginTransfer(start.indices)
	}
}

// buildDraft also returns the draft's commit, without extents and edge. A queued mutation that fails is
// left out; its own client then runs it and sees the error.
func (t *transaction) buildDraft(keys *session.FileKeys, start *base, queued []mutation) (*draft, *wire.CommitRequest, error) {
	d, request := newDraft(start, &t.buffers), t.file.newCommit(t.operation, start.getReadSet())
	request.ExpectedGeneration, request.ExpectedFreezes = t.condition.plaintextGeneration, t.expectedFreezes
	request.AllowOwnChanges = t.condition.allowsOwnChanges && t.file.Volume.Client.HasCachedMetaFeatureLevel(format.FeatureLevel3)
	request.RequiredGeneration, request.TrashVersion = t.requiredGeneration, t.checks.trashVersion
	request.AllowTrashed = t.checks.isTrashCopy
	for index, m := range t.mutations {
		offset, err := d.apply(m)
		if err != nil {
			return nil, nil, err
		}
		if index == 0 {
			request.SealedResult, t.draftOffset = sealResult(keys, t.operation.ID, m.kind, offset), offset
		}
	}
	results := make([]*wire.CombinedOperation, len(queued))
	for _, index := range orderQueuedMutations(queued) {
		m := queued[index]
		if offset, err := d.apply(m); err == nil {
			results[index] = &wire.CombinedOperation{Operation: m.operation, SealedResult: sealResult(keys, m.operation, m.kind, offset)}
		}
	}
	// The leader expects the order of its batch.
	request.Combined = slices.DeleteFunc(results, func(result *wire.CombinedOperation) bool { return result == nil })
	if d.appliedCount == 0 {
		return nil, nil, errcode.New(errcode.Conflict, "none of %d queued operations on file %v can be applied", len(queued), t.file.ID)
	}
	request.Create, request.Hole, request.Lease = t.isCreation, d.hole, t.lease.getID()
	request.UseQuotaReservation = t.checks.isBuffered
	request.UseReserve = !t.isCreation && (d.isPureTruncate() || d.hole != nil)
	return d, request, nil
}

// orderQueuedMutations returns the indices of concurrent mutations in the order in which they apply: first the truncates, by
// ascending length. Then none leaves the file longer than the commit does, whose length is checked against the quota.
func orderQueuedMutations(queued []mutation) []int {
	indices := make([]int, len(queued))
	for index := range indices {
		indices[index] = index
	}
	getSortKey := func(index int) int64 {
		if queued[index].kind == kindTruncate {
			return queued[index].offset
		}
		return math.MaxInt64
	}
	slices.SortStableFunc(indices, func(a, b int) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
	return indices
}
