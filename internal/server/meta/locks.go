package meta

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
)

// maxLockWait bounds how long a server holds a ReadLocks request.
const maxLockWait = 2 * time.Second

func (s *Server) handleUpdateLocks(caller rpc.Peer, request *wire.UpdateLocksRequest, reply func(*wire.UpdateLocksResponse, error)) {
	accessVersion, revocationCount := s.gate.GetVersion(), s.gate.GetRevocationCount(caller)
	checkRevocations := func() error { return s.gate.CheckRevocationCount(revocationCount) }
	key, err := lock.Validate(request)
	if err == nil && len(request.WatchingFiles) > 0 && !s.features.HasLevelWithoutWaiting(format.FeatureLevel4) {
		// The client has seen the level before this server's replica has, and sends the request again.
		err = errcode.New(errcode.Unavailable, "watching_files needs feature level %d", format.FeatureLevel4)
	}
	if err != nil {
		reply(nil, err)
		return
	}
	request.CountFreeze = request.Freeze
	command, err := encodeCommand(kindUpdateLocks, request)
	if err != nil {
		reply(nil, err)
		return
	}
	target, sessionID := s.getFileShard(key.File), request.Operation.GetSession()
	finish := func(result any, err error) {
		response, err := convertResult[wire.UpdateLocksResponse](result, err)
		if response.GetStored() {
			target.lockReservations.Release(key, sessionID)
			target.lockWaiters.RecordChange(key, sessionID, request.Release, len(request.SealedLocks) > 0)
		}
		reply(response, err)
	}
	var delays []<-chan struct{}
	if ended := target.lockReservations.FindConflict(key, sessionID); ended != nil && !request.Release {
		delays = append(delays, ended)
	}
	if ended := target.findFreezeDelay(key, request); ended != nil {
		delays = append(delays, ended)
	}
	if len(delays) > 0 || request.PreviousSession != 0 {
		s.commitTasks.Go(func() {
			for _, ended := range delays {
				<-ended
			}
			if request.PreviousSession != 0 {
				if err := s.checkPreviousSession(request.PreviousSession); err != nil {
					reply(nil, err)
					return
				}
			}
			if s.gate.GetVersion() != accessVersion { // The client sends the request again, through the gate.
				reply(nil, errcode.New(errcode.Unavailable, "access rights changed while the lock request for file %x waited", request.File))
				return
			}
			target.group.ProposeIf(command, checkRevocations, finish)
		})
		return
	}
	target.group.ProposeIf(command, checkRevocations, finish)
}

// assumedRoundTripMicroseconds stands for the round trip of a direct commit's client, which the request does not state.
const assumedRoundTripMicroseconds = 1_000_000

// updateCommitReservation precedes the reply to a direct commit. After a freeze has refused it, new freezes wait for its
// next copy, because overlapping ones would refuse every copy. A commit under a lease has combine's freezeDelay instead.
func (s *shard) updateCommitReservation(key content.FileKey, sessionID uint64, commitErr error) {
	if errors.Is(commitErr, content.ErrFileFrozen) {
		s.commitReservations.TryReserve(key, sessionID, assumedRoundTripMicroseconds)
	} else {
		s.commitReservations.Release(key, sessionID)
	}
}

// delayWatches makes updates of the watches in table wait until resume is called, or for a few seconds.
func (s *Server) delayWatches(table content.FileKey, sessionID uint64) (resume func()) {
	reservations := &s.getFileShard(table.File).commitReservations
	reservations.TryReserve(table, sessionID, assumedRoundTripMicroseconds)
	return func() { reservations.Release(table, sessionID) }
}

func (s *Server) handleFenceCommits(ctx context.Context, caller rpc.Peer, request *wire.CommitFence) (*wire.Empty, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	target, err := s.parseFileShard(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	_, err = proposeCommand[wire.Empty](ctx, target, kindFenceCommits, request)
	return &wire.Empty{}, err
}

// findFreezeDelay returns nil unless request starts a freeze that must wait for a writer. A session that has a
// freeze is never delayed, because it could not end that one meanwhile. Nor is one for which the store cannot tell that at once.
func (s *shard) findFreezeDelay(key content.FileKey, request *wire.UpdateLocksRequest) <-chan struct{} {
	if !request.Freeze {
		return nil
	}
	if len(request.WatchingFiles) > 0 { // Nothing waits for a watch to end, so the session's own are no exception.
		return s.commitReservations.FindConflict(key, 0)
	}
	ended := s.queues.FindFreezeDelay(key)
	if ended == nil {
		ended = s.commitReservations.FindConflict(key, 0) // The freezes of the writer's own session wait too.
	}
	if ended == nil {
		return nil
	}
	var table *wire.LockTable
	err := s.group.TryReadLocal(func(reader kv.Reader) (err error) {
		table, err = lock.GetTable(reader, key.Encode())
		return err
	})
	isOwnFreeze := func(record *wire.LockRecord) bool {
		return record.Freeze && record.Session == request.Operation.GetSession()
	}
	if err != nil || slices.ContainsFunc(table.GetRecords(), isOwnFreeze) {
		return nil
	}
	return ended
}

func (s *Server) handleReadLocks(ctx context.Context, _ rpc.Peer, request *wire.ReadLocksRequest, memory rpc.ResponseMemory) (table *wire.LockTable, err error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return nil, err
	}
	target, file := s.getFileShard(key.File), key.Encode()
	if request.WaitSession != 0 {
		return &wire.LockTable{}, target.waitForLockChange(ctx, key, request)
	}
	err = target.group.ReadResponse(ctx, memory, func(reader kv.Reader) (err error) {
		table, err = lock.GetTable(reader, file)
		return err
	})
	return table, err
}

// waitForLockChange returns once the record that request names has changed and it is the request's turn, or after maxLockWait.
func (s *shard) waitForLockChange(ctx context.Context, key content.FileKey, request *wire.ReadLocksRequest) error {
	// Only the leader knows the order of the waiters, and is notified of changes.
	if err := s.group.AwaitLeader(ctx); err != nil {
		return err
	}
	isCancellation := request.WaitSession == request.WaiterSession
	if isCancellation {
		s.lockWaiters.Cancel(key, request.WaiterSession)
	}
	if s.lockReservations.Release(key, request.WaiterSession); isCancellation {
		return nil
	}
	waiter := s.lockWaiters.Add(key, request)
	defer s.lockWaiters.Remove(waiter)
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		if !lock.HasRecord(reader, key.Encode(), request.WaitSession, request.WaitSequence) {
			s.lockWaiters.MarkChanged(waiter)
		}
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case shouldReserve := <-waiter.Woken:
		if shouldReserve && ctx.Err() == nil {
			s.lockReservations.TryReserve(key, request.WaiterSession, request.RoundTripUs)
			if s.lockWaiters.IsCanceled(waiter) { // That release may have preceded the reservation.
				s.lockReservations.Release(key, request.WaiterSession)
			}
		}
	case <-time.After(maxLockWait):
	case <-ctx.Done():
	}
	return nil
}

// dropLocks deletes some lock records of each of the next expired sessions. Other clients wait for that, so it has its own
// task, and the sessions share their queries' and proposals' rounds.
func (l *shardLeader) dropLocks(ctx context.Context) (bool, error) {
	ids, more, err := l.lockPass.listNext(l.group)
	var drops errgroup.Group
	isUnfinished := make([]bool, len(ids))
	for index, id := range ids {
		drops.Go(func() (err error) {
			isUnfinished[index], err = l.dropSessionLocks(ctx, id)
			return err
		})
	}
	err = cmp.Or(err, drops.Wait())
	l.lockPass.isRepeatDue = l.lockPass.isRepeatDue || slices.Contains(isUnfinished, true)
	return more, err
}

// dropSessionLocks deletes some lock records of an expired session, and reports whether more may follow at once. A lock
// can guard files of any shard, so its record stays for as long as some shard accepts the session.
func (l *shardLeader) dropSessionLocks(ctx context.Context, id uint64) (more bool, err error) {
	files, err := readLocal(l.group, func(reader kv.Reader) [][]byte { return lock.ListFiles(reader, id, maxStepFiles) })
	if err != nil || len(files) == 0 {
		return false, err
	}
	responsesByShard, err := l.server.queryAllShards(ctx, &wire.ShardQuery{Session: id}, l.server.queryShard)
	if err != nil || slices.ContainsFunc(responsesByShard, func(response *wire.ShardQueryResponse) bool { return !response.SessionExpired }) {
		return false, err
	}
	command := &wire.DropLocksCommand{Session: id, FileKeys: files, AddTombstones: true, CheckTentative: true}
	if err := l.proposeStep(ctx, kindDropLocks, command); err != nil {
		return false, err
	}
	keys, err := content.ParseFileKeys(files)
	for _, key := range keys {
		l.lockWaiters.RecordChange(key, id, true, false)
	}
	return len(files) == maxStepFiles, err
}
