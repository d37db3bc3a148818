package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// A snapshot keeps memtables and obsolete files of the database, so a shard has few, and briefly.
const (
	maxExportSnapshots = 8
	exportIdleTimeout  = 30 * time.Second
)

// exportSnapshots holds the states of a shard from which backups read their directory trees. They
// are not replicated and can be dropped at any time: a client sees the index change, and starts again.
type exportSnapshots struct {
	group *consensus.Group

	// lock guards the fields below and every use of a snapshot. It is held during disk I/O.
	lock *semaphore.Weighted
	// byID is nil unless this server leads the shard.
	byID map[uint64]*exportSnapshot
}

type exportSnapshot struct {
	*kv.Snapshot
	useTime time.Time
}

// run keeps snapshots available until ctx ends, and closes the idle ones.
func (e *exportSnapshots) run(ctx context.Context) {
	update := func(change func()) {
		_ = e.lock.Acquire(context.WithoutCancel(ctx), 1) // It fails only if its context ends.
		defer e.lock.Release(1)
		change()
	}
	update(func() { e.byID = map[uint64]*exportSnapshot{} })
	for range periodic.ImmediateTicks(ctx, exportIdleTimeout) {
		update(func() { e.closeIdle(exportIdleTimeout) })
	}
	update(func() {
		e.closeIdle(0)
		e.byID = nil
	})
}

func (e *exportSnapshots) closeIdle(timeout time.Duration) {
	for id, snapshot := range e.byID {
		if time.Since(snapshot.useTime) >= timeout {
			e.closeSnapshot(id)
		}
	}
}

func (e *exportSnapshots) closeSnapshot(id uint64) {
	e.byID[id].Close()
	delete(e.byID, id)
}

// readSnapshot calls read with the snapshot of the given ID, which it takes if there is none, and
// returns the snapshot's log index.
func (e *exportSnapshots) readSnapshot(ctx context.Context, id uint64, read func(kv.Reader) error) (index uint64, err error) {
	if err := e.group.CheckLeader(); err != nil {
		return 0, err
	}
	if err := e.lock.Acquire(ctx, 1); err != nil {
		return 0, errcode.New(errcode.Unavailable, "wait for snapshot %016x: %v", id, err)
	}
	defer e.lock.Release(1)
	if e.byID == nil {
		return 0, errcode.New(errcode.Unavailable, "the leader of the shard is changing")
	}
	if e.byID[id] == nil {
		if len(e.byID) == maxExportSnapshots {
			e.closeSnapshot(slices.MinFunc(slices.Collect(maps.Keys(e.byID)), func(a, b uint64) int {
				return e.byID[a].useTime.Compare(e.byID[b].useTime)
			}))
		}
		snapshot, err := e.group.NewSnapshot(ctx)
		if err != nil {
			return 0, err
		}
		e.byID[id] = &exportSnapshot{Snapshot: snapshot}
	}
	e.byID[id].useTime = time.Now()
	reader := &snapshotReader{snapshot: e.byID[id].Snapshot}
	err = read(reader)
	return reader.snapshot.Index, cmp.Or(reader.err, err)
}

// snapshotReader adapts a snapshot to kv.Reader. What it has returned is invalid if err is set.
type snapshotReader struct {
	snapshot *kv.Snapshot
	err      error
}

func (r *snapshotReader) Get(key []byte) (value []byte) {
	r.Scan(key, slices.Concat(key, []byte{0}), func(_, found []byte) bool {
		value = found
		return false
	})
	return value
}

// Scan does not allow visit to use the reader.
func (r *snapshotReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	r.err = cmp.Or(r.err, r.snapshot.Scan(lower, upper, visit))
}
