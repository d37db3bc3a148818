package readlease

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// recallPollTimeout is how long a renewal waits for a recall. Two of them and two round trips must fit in
	// the duration of a lease.
	recallPollTimeout = 600 * time.Millisecond
	// contentionPeriod is how long an object that was recalled must go without a recall or a change, before it
	// is leased again. It exceeds wire.ReadLeaseDuration, so new leases cannot starve a change.
	contentionPeriod = 3 * time.Second
	// recallRetention is how long a recall counts. After it, an object's only remaining user gets a lease while it writes.
	recallRetention = time.Minute
	// holderRetention is how long the leases of a holder outlast its last request.
	holderRetention = 10 * time.Minute
	sweepInterval   = time.Second
	// sweepBatchSize bounds the holders that one sweep examines, and the leases of one of its commands.
	sweepBatchSize = 256
)

// Config connects a Keeper to its shard.
type Config struct {
	Group       *consensus.Group
	ReadVersion VersionReader
	// ProposeAcquisition and ProposeRevocation replicate a command, and return the result of its Apply function.
	ProposeAcquisition func(context.Context, *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error)
	ProposeRevocation  func(context.Context, *wire.RevokeReadLeasesCommand) error
}

// Keeper serves the leases of one shard while this server leads it. It is safe for concurrent use.
type Keeper struct {
	config Config
	// term is nil outside Lead.
	term atomic.Pointer[termState]
}

// NewKeeper returns a Keeper. The caller runs Lead in each term of leadership.
func NewKeeper(config Config) *Keeper { return &Keeper{config: config} }

// Lead serves one term, which ends with ctx, and meanwhile revokes the leases of holders that are gone.
func (k *Keeper) Lead(ctx context.Context) {
	number, _ := k.config.Group.Leadership()
	if ctx.Err() != nil {
		return // number may be that of a later term.
	}
	term := newTermState(ctx, number)
	k.term.Store(term)
	defer k.term.Store(nil)
	var cursor holderKey
	for range periodic.Ticks(ctx, sweepInterval) {
		cursor = k.sweepHolders(ctx, term, cursor)
	}
}

func (k *Keeper) getTerm(ctx context.Context) (*termState, error) {
	if err := k.config.Group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	if term := k.term.Load(); term != nil {
		return term, nil
	}
	return nil, errcode.New(errcode.Overloaded, "the leader has not applied the entries of earlier terms yet")
}

// Acquire serves wire.AcquireReadLeases.
func (k *Keeper) Acquire(ctx context.Context, request *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error) {
	if err := validateLeases(request.Holder, request.Requested, request.Released); err != nil {
		return nil, err
	}
	term, err := k.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	holder := getHolderKey(request.Holder)
	var postponedTokens []uint64
	request.Requested = slices.DeleteFunc(request.Requested, func(lease *wire.ReadLease) bool {
		if !lease.IsRequired {
			return k.isContended(term, holder.volume, getObject(lease))
		}
		isPostponed := term.hasBlockedChange(volumeObject{holder.volume, getObject(lease)})
		if isPostponed {
			postponedTokens = append(postponedTokens, lease.Token)
		}
		return isPostponed
	})
	if len(request.Requested)+len(request.Released) == 0 {
		return &wire.AcquireReadLeasesResponse{PostponedTokens: postponedTokens}, nil
	}
	if err := term.admitHolder(holder); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(request.Requested, (*wire.ReadLease).GetIsRequired) {
		term.extendHolder(holder, 0) // Otherwise the writers of a busy object would revoke each lease before its first renewal.
	}
	response, err := k.config.ProposeAcquisition(ctx, request)
	if err == nil {
		term.finishRecalls(holder, request.Released)
		response.PostponedTokens = postponedTokens
	}
	return response, err
}

func (k *Keeper) isContended(term *termState, volume format.VolumeID, object Object) bool {
	recallTime, wasRecalled := term.recallTimes.Get(volumeObject{volume, object})
	if !wasRecalled || time.Since(recallTime) >= recallRetention {
		return false
	}
	var version Version
	_ = k.config.Group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
		version, _ = k.config.ReadVersion(reader, volume, object)
		return nil
	})
	return min(time.Since(recallTime), time.Since(time.Unix(0, version.ChangeTimeNs)).Abs()) < contentionPeriod
}

// Renew serves wire.RenewReadLeases.
func (k *Keeper) Renew(ctx context.Context, request *wire.RenewReadLeasesRequest) (*wire.RenewReadLeasesResponse, error) {
	if _, err := k.Acquire(ctx, &wire.AcquireReadLeasesRequest{Holder: request.Holder, Released: request.Released}); err != nil {
		return nil, err
	}
	term, err := k.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	holder := getHolderKey(request.Holder)
	if err := term.admitHolder(holder); err != nil {
		return nil, err
	}
	if isClosing := request.Action == wire.RenewReadLeasesRequest_CLOSE; isClosing || request.Action == wire.RenewReadLeasesRequest_SUSPEND {
		err := k.proposeSuspension(ctx, request, true)
		term.suspendHolder(holder, request.Sequence, isClosing)
		return &wire.RenewReadLeasesResponse{}, err
	}
	// A recall leaves the memory only after it has entered the record, so reading them in this order misses none.
	recalled, suspensionSequence, isExtended := term.extendHolder(holder, request.Sequence)
	if !isExtended {
		return &wire.RenewReadLeasesResponse{IsRefused: true}, nil
	}
	covered := term.delayRecalls(holder, request.DelayedTokens[:min(len(request.DelayedTokens), wire.MaxReadLeasesPerRequest)])
	request.SuspensionSequence = max(request.SuspensionSequence, suspensionSequence)
	record, err := k.resumeHolder(ctx, term, request)
	if err != nil {
		return nil, err
	}
	if recalled = append(recalled, record.GetRevoked()...); len(recalled) == 0 && record != nil && request.Action == wire.RenewReadLeasesRequest_RENEW_AND_WAIT {
		recalled, isExtended = term.waitForRecalls(ctx, holder)
		covered = recalled // They began after this renewal, and so wait for it.
	}
	if len(recalled) > wire.MaxRecallsPerResponse {
		recalled, covered, isExtended = nil, nil, false
	}
	response := &wire.RenewReadLeasesResponse{Incarnation: record.GetIncarnation(), Recalled: recalled, IsRefused: !isExtended}
	for _, lease := range covered {
		if !slices.ContainsFunc(record.GetRevoked(), func(revoked *wire.ReadLease) bool { return revoked.Token == lease.Token }) {
			response.CoveredTokens = append(response.CoveredTokens, lease.Token)
		}
	}
	return response, nil
}

// resumeHolder returns the holder's record, or nil, once it is not suspended and no delayed suspension can apply to it.
func (k *Keeper) resumeHolder(ctx context.Context, term *termState, request *wire.RenewReadLeasesRequest) (*wire.LeaseHolderRecord, error) {
	for {
		record, err := k.readRecord(ctx, term, getHolderKey(request.Holder))
		if err != nil || record == nil {
			return nil, err
		}
		if record.IsSuspended { // The holder does not know of a suspension by an earlier leader.
			request.SuspensionSequence = max(request.SuspensionSequence, record.Sequence)
		}
		if request.SuspensionSequence == 0 || record.Sequence > request.SuspensionSequence {
			return record, nil
		}
		if err := k.proposeSuspension(ctx, request, false); err != nil {
			return nil, err
		}
	}
}

// proposeSuspension records whether the holder is suspended as of request.
func (k *Keeper) proposeSuspension(ctx context.Context, request *wire.RenewReadLeasesRequest, isSuspended bool) error {
	if request.Sequence <= request.SuspensionSequence {
		return errcode.New(errcode.InvalidArgument, "sequence is %d, expected more than suspension_sequence %d", request.Sequence, request.SuspensionSequence)
	}
	_, err := k.config.ProposeAcquisition(ctx, &wire.AcquireReadLeasesRequest{Holder: request.Holder, Sequence: request.Sequence, IsSuspended: isSuspended})
	return err
}

// readRecord reads the record of a holder linearizably, and confirms that no later term had a leader before the call.
func (k *Keeper) readRecord(ctx context.Context, term *termState, holder holderKey) (record *wire.LeaseHolderRecord, err error) {
	err = k.config.Group.Read(ctx, func(reader kv.Reader) error {
		record = holder.loadRecord(reader)
		return nil
	})
	if number, isLeader := k.config.Group.Leadership(); err == nil && (!isLeader || number != term.number) {
		err = term.newEndedError()
	}
	return record, err
}

// RunChange calls propose until that returns no *ConflictError, and recalls the leases of each one.
func (k *Keeper) RunChange(ctx context.Context, propose func() error) error {
	for err := propose(); ; {
		conflict, isLeased := errors.AsType[*ConflictError](err)
		if !isLeased {
			return err
		}
		if recallErr := k.Recall(ctx, conflict, func() { err = propose() }); recallErr != nil {
			return recallErr
		}
	}
}

// Recall calls proposeAgain once that is worthwhile for the command of conflict, and postpones the required leases on its
// objects until then. It waits for at most wire.ReadLeaseDuration, plus wire.MaxRecallDelay for a holder that asks for that.
func (k *Keeper) Recall(ctx context.Context, conflict *ConflictError, proposeAgain func()) error {
	term, err := k.getTerm(ctx)
	if err != nil {
		return err
	}
	term.countBlockedChange(conflict, 1)
	defer term.countBlockedChange(conflict, -1)
	var recalls errgroup.Group
	for holder, leases := range conflict.leases {
		// No change waits for a suspended holder, so its leases are no sign of contention.
		if holder.id != conflict.ownHolderID && !k.readLocalRecord(holder).GetIsSuspended() {
			for _, lease := range leases {
				term.recallTimes.Add(volumeObject{holder.volume, getObject(lease)}, time.Now())
			}
		}
		recalls.Go(func() error { return k.endLeases(term, holder, leases) })
	}
	if err = recalls.Wait(); err == nil {
		proposeAgain()
	}
	return err
}

// RecallOtherHolders recalls the leases on object ahead of a change by ownHolderID, apart from that holder's.
// It reads the local state, so only Check at the change guarantees that no lease remains.
func (k *Keeper) RecallOtherHolders(ctx context.Context, volume format.VolumeID, object Object, ownHolderID uint64) error {
	err := k.config.Group.ReadLocal(func(reader kv.Reader) error { return Check(reader, volume, nil, object) })
	conflict, isLeased := errors.AsType[*ConflictError](err)
	if !isLeased {
		return err
	}
	if delete(conflict.leases, holderKey{volume, ownHolderID}); len(conflict.leases) == 0 {
		return nil
	}
	return k.Recall(ctx, conflict, func() {})
}

// readLocalRecord returns nil if the holder has no lease.
func (k *Keeper) readLocalRecord(holder holderKey) (record *wire.LeaseHolderRecord) {
	_ = k.config.Group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
		record = holder.loadRecord(reader)
		return nil
	})
	return record
}

// endLeases waits until the holder has released leases, or revokes them once it cannot use them. It can also return
// when the holder suspends, so the caller must look again.
func (k *Keeper) endLeases(term *termState, holder holderKey, leases []*wire.ReadLease) error {
	revokeLeases := func(termNumber, suspensionSequence uint64) error {
		err := k.config.ProposeRevocation(term.lifetime, &wire.RevokeReadLeasesCommand{
			Holder: &wire.LeaseHolder{Volume: uint64(holder.volume), Id: holder.id},
			Leases: leases, Term: termNumber, SuspensionSequence: suspensionSequence,
		})
		if err == nil {
			term.finishRecalls(holder, leases)
		}
		return err
	}
	record := k.readLocalRecord(holder)
	if record.GetIsSuspended() {
		if err := revokeLeases(0, 0); !errors.Is(err, errcode.Conflict) {
			return err
		}
	}
	if hasExpired, err := term.recallLeases(holder, leases); !hasExpired || err != nil {
		return err
	}
	// A holder that has stopped renewing is recorded as suspended, so that no later leader waits for it again.
	if sequence := record.GetSequence() + 1; term.beginSuspension(holder, sequence) {
		defer term.endSuspension(holder)
		return revokeLeases(term.number, sequence)
	}
	return revokeLeases(term.number, 0)
}

// SuspendVolumes calls change while no lease in volumes is usable. Afterwards each holder must renew, and so
// pass the access check again.
func (k *Keeper) SuspendVolumes(ctx context.Context, volumes []format.VolumeID, change func() error) error {
	term, err := k.getTerm(ctx)
	if err != nil {
		return err
	}
	holders := term.setSuspendedVolumes(volumes)
	defer term.setSuspendedVolumes(nil)
	var hasLeases bool
	err = k.config.Group.ReadLocal(func(reader kv.Reader) error {
		hasLeases = slices.ContainsFunc(volumes, func(volume format.VolumeID) bool { return CountLeases(reader, volume) > 0 })
		return nil
	})
	if err == nil && hasLeases {
		err = term.waitForExpiry(holders)
	}
	if err != nil {
		return err
	}
	return change()
}

// sweepHolders examines the next holders after cursor, and returns the next cursor. A failure is left to the next pass.
func (k *Keeper) sweepHolders(ctx context.Context, term *termState, cursor holderKey) (next holderKey) {
	var holders []holderKey
	_ = k.config.Group.ReadLocal(func(reader kv.Reader) error {
		holders = listHolders(reader, cursor, sweepBatchSize)
		return nil
	})
	for _, holder := range holders {
		for ctx.Err() == nil && term.isAbandoned(holder) {
			var leases []*wire.ReadLease
			_ = k.config.Group.ReadLocal(func(reader kv.Reader) error {
				leases = holder.listLeases(reader, sweepBatchSize)
				return nil
			})
			if len(leases) == 0 || k.endLeases(term, holder, leases) != nil {
				break
			}
		}
	}
	if len(holders) == sweepBatchSize {
		return holders[len(holders)-1]
	}
	term.forgetAbandonedHolders()
	return holderKey{}
}
