package content

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// maxIntentCount bounds the intents of one file.
const maxIntentCount = 1024

// encodeSpan returns an element of wire.FileRecord.IntentSpans.
func encodeSpan(e *wire.Extent) uint64 { return e.FirstBlock<<8 | uint64(e.BlockCount) }

func decodeSpan(span uint64) (first, end uint64) { return span >> 8, span>>8 + span&0xff }

func makeIntentKey(key FileKey, index int) []byte {
	return binary.BigEndian.AppendUint16(makeFileKey(prefixIntent, key), uint16(index))
}

func (f *file) loadIntent(index int) *wire.Intent {
	intent := new(wire.Intent)
	wire.MustUnmarshal(intent, f.reader.Get(makeIntentKey(f.key, index)))
	return intent
}

func (f *file) hasIntents() bool {
	return slices.ContainsFunc(f.record.IntentSpans, func(span uint64) bool { return span != 0 })
}

// findIntent returns the intent that starts at a block, or nil. Intents never overlap.
func (f *file) findIntent(firstBlock uint64) (index int, intent *wire.Intent) {
	for index, span := range f.record.IntentSpans {
		if first, _ := decodeSpan(span); span != 0 && first == firstBlock {
			return index, f.loadIntent(index)
		}
	}
	return 0, nil
}

// validateIntent checks that a commit overwrites one small fragment and does nothing else.
func validateIntent(request *wire.CommitRequest) error {
	if request.Create || request.Edge != nil || request.Hole != nil || request.Reseal || request.Lease != 0 || len(request.Combined)+len(request.SealedBlocks) > 0 {
		return newInvalidError("an intent has create, edge, hole, reseal, lease, combined or sealed_blocks set")
	}
	if len(request.Extents) != 1 || !format.FitsIntent(request.Extents[0].FirstBlock, request.Extents[0].BlockCount) {
		return newInvalidError("an intent has %d extents, expected one of at most %d blocks within one window", len(request.Extents), format.MaxIntentBlocks)
	}
	return nil
}

// CommitIntent is Commit, but logs a commit that passes the check as a wire.Intent.
func (b *Batch) CommitIntent(command *wire.IntentCommand) (*wire.CommitResponse, error) {
	if !command.Commit.GetIsIntent() {
		return nil, newInvalidError("the command has no intent")
	}
	b.intentServers = command.Servers
	defer func() { b.intentServers = nil }()
	return b.Commit(command.Commit)
}

// isLogged reports whether request repeats a pending intent.
func (f *file) isLogged(request *wire.CommitRequest) bool {
	if !request.IsIntent {
		return false
	}
	_, intent := f.findIntent(request.Extents[0].FirstBlock)
	return intent != nil && intent.Operation.Nonce == request.Operation.Nonce && bytes.Equal(intent.Extent.WriteId, request.Extents[0].WriteId)
}

// addIntent issues the next generation at once, so that the file's state never depends on a verdict.
func (e *editor) addIntent(request *wire.CommitRequest) *wire.CommitResponse {
	record, state, written := e.record, e.record.State, request.Extents[0]
	index := slices.Index(record.IntentSpans, 0)
	if record.IsDeletionDeferred || index < 0 && len(record.IntentSpans) == maxIntentCount {
		return &wire.CommitResponse{Status: wire.CommitResponse_DECLINED}
	}
	if index < 0 {
		if index = len(record.IntentSpans); index == 0 {
			e.batch.tx.Set(makeFileKey(prefixIntentTable, e.key), []byte{})
		}
		record.IntentSpans = append(record.IntentSpans, 0)
	}
	record.IntentSpans[index] = encodeSpan(written)
	holeCount := written.BlockCount
	e.visitStored(written.FirstBlock, written.FirstBlock+uint64(written.BlockCount), false, func(stored extent, _ uint64) {
		if visible := e.clipMasked(stored, state.Generation); !visible.isEmpty() {
			holeCount -= uint32(visible.end - visible.first)
		}
	})
	state.Generation++
	state.CommitTimeNs, state.ResealCount = e.batch.timeNs, 0
	state.StoredBlockCount += uint64(holeCount)
	intent := &wire.Intent{
		Operation: request.Operation, Extent: written, SealedResult: request.SealedResult,
		Generation: state.Generation, Servers: e.batch.intentServers, HoleCount: holeCount,
	}
	e.batch.tx.Set(makeIntentKey(e.key, index), wire.MustMarshal(intent))
	e.predictFragmentation(newExtent(written, state.Generation))
	e.save()
	return &wire.CommitResponse{Status: wire.CommitResponse_LOGGED, State: state, FragmentedPages: e.fragmentedPages}
}

// predictFragmentation reports the pages that inserted will leave with too many extents.
func (e *editor) predictFragmentation(inserted extent) {
	for first, count := range format.SplitRange(inserted.first, inserted.end-inserted.first, pageBlocks) {
		stored := page{getPageStart(first), e.reader.Get(e.makePageKey(first))}
		if stored.replace(first, first+count, inserted.clip(first, first+count)).getCount() > maxPageExtents {
			e.reportFragmented(stored.firstBlock)
		}
	}
}

// ValidateVerdicts checks the verdicts of an untrusted request.
func ValidateVerdicts(verdicts []*wire.Verdict) error {
	for _, verdict := range verdicts {
		if len(verdict.File) != format.IDSize || len(verdict.WriteId) != format.IDSize {
			return newInvalidError("verdict has a file of %d bytes and a write_id of %d, expected %d each", len(verdict.File), len(verdict.WriteId), format.IDSize)
		}
	}
	return checkLimit("the length of verdicts", len(verdicts), format.MaxVerdicts)
}

// ResolveIntents applies verdicts. The first verdict on an intent decides, and later ones find nothing.
func (b *Batch) ResolveIntents(request *wire.ResolveIntentsRequest) error {
	for _, verdict := range request.Verdicts {
		key, err := NewFileKey(request.Volume, verdict.File)
		if err != nil {
			return err
		}
		e := b.editFile(key)
		if index, intent := e.findIntent(verdict.FirstBlock); intent != nil && bytes.Equal(intent.Extent.WriteId, verdict.WriteId) {
			e.removeIntent(index, intent, verdict.IsCommitted)
		}
	}
	return nil
}

// Abort is session.Abort, and also drops the operation's intent, which a resolver could otherwise still commit.
func (b *Batch) Abort(request *wire.AbortRequest) (*wire.AbortResponse, error) {
	response, err := session.Abort(b.tx, request.Operation)
	if err != nil || request.Intent == nil {
		return response, err
	}
	key, err := b.shard.parseFileKey(request.Volume, request.Intent.File)
	if err != nil {
		return nil, err
	}
	e, id := b.editFile(key), request.Operation
	if index, intent := e.findIntent(request.Intent.FirstBlock); intent != nil && intent.Operation.Session == id.Session && intent.Operation.Nonce == id.Nonce {
		e.removeIntent(index, intent, false)
	}
	return response, nil
}

// removeIntent inserts a committed extent under the intent's own generation. Nothing has read or changed those
// blocks since, so every pin sees what it would have seen after an ordinary commit.
func (e *editor) removeIntent(index int, intent *wire.Intent, isCommitted bool) {
	e.record.IntentSpans[index] = 0
	e.record.State.StoredBlockCount -= uint64(intent.HoleCount)
	if isCommitted {
		e.insertExtent(intent.Extent, intent.Generation, wire.Change_SUPERSEDED)
		if outcome, _ := session.GetOutcome(e.reader, intent.Operation); outcome == session.Pending {
			session.Record(e.batch.tx, intent.Operation, intent.SealedResult)
		}
	}
	e.save()
	if e.record.IsDeletionDeferred {
		e.batch.deleteFile(e.key)
	}
}

// ListIntentTables returns, in ascending order, up to limit files above after that have had intents lately.
func ListIntentTables(reader kv.Reader, after FileKey, limit int) []FileKey {
	return scanFileKeys(reader, []byte{prefixIntentTable}, after, limit)
}

// DropIntentTables deletes the intent keys of those files that have no pending intent. While a file is being
// written its keys are reused instead, which saves each write a tombstone.
func (b *Batch) DropIntentTables(command *wire.SweepCommand) error {
	keys, err := parseFileKeys(command.FileKeys)
	for _, key := range keys {
		if e := b.editFile(key); len(e.record.IntentSpans) > 0 && !e.hasIntents() {
			for index := range e.record.IntentSpans {
				b.tx.Delete(makeIntentKey(key, index))
			}
			b.tx.Delete(makeFileKey(prefixIntentTable, key))
			e.record.IntentSpans = nil
			e.save()
		}
	}
	return err
}
