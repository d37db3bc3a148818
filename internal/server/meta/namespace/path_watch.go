package namespace

// A conditional write by path commits in the shard of its file, which cannot see the path. So the writer first stores a watch,
// which is a lock record, for each inode on the path. A change that takes an entry from such an inode applies only after a
// wire.CommitFence of the watching files. The commit then has applied, or conflicts, and its writer checks the path again.
// The change waits for no client, so a watch cannot be part of a cycle of waits.

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	// maxFenceRoundCount bounds the proposals of one request. The first round delays new watches, so a second follows only for
	// those that were in the log by then.
	maxFenceRoundCount = 4
	fenceConcurrency   = 64
)

// watchedError refuses a change, and leaves its operation pending.
type watchedError struct {
	tables []content.FileKey
	// watches and files are those of the records that are not fenced.
	watches []*wire.OperationID
	files   map[format.FileID]bool
}

func (*watchedError) Error() string { return "conditional writes keep watching the entry" }

// listWatchTables calls visit for each inode that a validated change may take an entry from.
func (t treeReader) listWatchTables(request *wire.ChangeNamespaceRequest, visit func(content.FileKey, *wire.LockTable)) {
	keys := []*wire.EntryKey{request.GetRemove().GetKey(), request.GetRename().GetSource(), request.GetRename().GetDestination()}
	if request.GetLink().GetReplace() {
		keys[0] = request.GetLink().Key
	}
	for _, key := range keys {
		if key == nil {
			continue
		}
		if entry := wire.DecodeStored[wire.EntryValue](t.reader.Get(t.encodeEntryKey(key))); entry != nil {
			tableKey := content.FileKey{Volume: t.volume, File: wire.DerivePathWatchID(t.volume, format.FileID(entry.Child))}
			if table, err := lock.GetTable(t.reader, tableKey.Encode()); err == nil {
				visit(tableKey, table)
			}
		}
	}
}

// checkWatchesFenced returns a *watchedError if the command would take an entry from an inode with a watch that is not fenced.
func (t treeWriter) checkWatchesFenced() error {
	var refusal watchedError
	t.listWatchTables(t.command.GetChange(), func(key content.FileKey, table *wire.LockTable) {
		refusal.tables = append(refusal.tables, key)
		for _, record := range table.Records {
			isFenced := func(watch *wire.OperationID) bool {
				return watch.Session == record.Session && watch.Sequence == record.Sequence
			}
			if len(record.WatchingFiles) > 0 && !slices.ContainsFunc(t.command.FencedWatches, isFenced) {
				refusal.addWatch(record)
			}
		}
	})
	if len(refusal.watches) == 0 {
		return nil
	}
	// A change that fails needs no fence, and its repetitions could starve the writers.
	if _, _, err := executeUnlessLeased(stagingWriter{t.tx, map[string][]byte{}}, t.entry, t.command); err != nil {
		return nil //nolint:nilerr // The execution fails in the same way.
	}
	return &refusal
}

func (e *watchedError) addWatch(record *wire.LockRecord) {
	if e.watches = append(e.watches, &wire.OperationID{Session: record.Session, Sequence: record.Sequence}); e.files == nil {
		e.files = map[format.FileID]bool{}
	}
	for _, file := range record.WatchingFiles {
		e.files[format.FileID(file)] = true
	}
}

// proposeAfterFences is proposeChange, and fences the watches that refuse command.
func (s *service) proposeAfterFences(ctx context.Context, peer rpc.Peer, command *wire.NamespaceCommand) (result, error) {
	request := command.GetChange()
	for roundCount := 0; ; roundCount++ {
		applied, err := s.proposeChange(ctx, peer, command)
		refusal, isWatched := errors.AsType[*watchedError](err)
		if !isWatched {
			return applied, err
		}
		if roundCount == maxFenceRoundCount {
			return result{}, errcode.New(errcode.Overloaded, "%v", refusal)
		}
		for _, table := range refusal.tables {
			defer s.DelayWatches(table, request.Operation.GetSession())()
		}
		if err := s.fenceCommits(ctx, request.Volume, refusal.files); err != nil {
			return result{}, err
		}
		command.FencedWatches = append(command.FencedWatches, refusal.watches...)
	}
}

func (s *service) fenceCommits(ctx context.Context, volume uint64, files map[format.FileID]bool) error {
	fences, ctx := errgroup.WithContext(ctx)
	fences.SetLimit(fenceConcurrency)
	for file := range files {
		fences.Go(func() error {
			if _, err := routing.Call(ctx, s.Router, format.GetFileShard(file, s.ShardCount), wire.FenceCommits, &wire.CommitFence{Volume: volume, File: file[:]}); err != nil {
				// A redirect would send the client to the servers of the wrong shard.
				return errcode.New(errcode.Unavailable, "fence the conditional commits of file %v: %v", file, err)
			}
			return nil
		})
	}
	return fences.Wait()
}
