package namespace

// An entry is stored under the hash of the epoch in which its name was added, so a revoked member cannot
// test guesses of later names. A lookup offers the name's hash under each epoch that the directory has.
//
// A change is written to the servers' logs, so it may carry a retired hash only if an entry has it
// already. A lookup decides that first. Its answer never expires, because the shard has fenced the
// retired epochs by then: entries under them can only disappear. See journal/name-key-rotation.md.

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// epochDirectory is the cache key of the epochs below keyEpoch under which a directory may have entries.
type epochDirectory struct {
	directory format.FileID
	keyEpoch  uint32
}

// epochName is the cache key of the only hash below keyEpoch that an entry may have, which is nil if none.
type epochName struct {
	entryName
	keyEpoch uint32
}

// buildChangeKey returns a key that reveals nothing about a new name to the holders of retired keys.
func (t *Tree) buildChangeKey(ctx context.Context, keys *seal.Keys, name entryName) (*wire.EntryKey, error) {
	return t.buildEntryKey(ctx, keys, name, 0)
}

// buildEntryKey returns the key of an entry. If there are more than maxCandidates retired hashes that the
// entry could have, it first looks up which one it has.
func (t *Tree) buildEntryKey(ctx context.Context, keys *seal.Keys, name entryName, maxCandidates int) (*wire.EntryKey, error) {
	directoryKeys := keys.File(name.parent)
	key := &wire.EntryKey{Parent: name.parent[:], NameHash: directoryKeys.HashName(name.name, keys.Epoch())}
	if keys.Epoch() == 1 {
		return key, nil
	}
	var isKnown bool
	if key.RetiredHashes, isKnown = t.retiredHashes.Get(epochName{name, keys.Epoch()}); isKnown {
		return key, nil
	}
	epochs, err := t.getNameEpochs(ctx, epochDirectory{name.parent, keys.Epoch()})
	for _, epoch := range epochs {
		key.RetiredHashes = append(key.RetiredHashes, directoryKeys.HashName(name.name, epoch)...)
	}
	if len(epochs) > maxCandidates {
		key.RetiredHashes, err = t.findRetiredHash(ctx, keys, key)
	}
	return key, err
}

func (t *Tree) getNameEpochs(ctx context.Context, key epochDirectory) ([]uint32, error) {
	if epochs, ok := t.nameEpochs.Get(key); ok {
		return epochs, nil
	}
	if t.volume.HasOwnKeyring { // The shard would compare keyEpoch with the epoch of another keyring.
		var epochs []uint32
		for epoch := range key.keyEpoch - 1 {
			epochs = append(epochs, epoch+1)
		}
		return epochs, nil
	}
	request := &wire.ListNameEpochsRequest{Volume: uint64(t.volume.ID), Snapshot: t.volume.SnapshotID, Directory: key.directory[:], KeyEpoch: key.keyEpoch}
	response, err := metaclient.Call(ctx, t.volume.Client.Meta(), t.volume.Shard, wire.ListNameEpochs, request)
	if err != nil {
		return nil, err
	}
	var previous uint32
	for _, epoch := range response.Epochs {
		if epoch <= previous || epoch >= key.keyEpoch {
			return nil, errcode.New(errcode.Corrupt, "directory %s has name epoch %d, expected %d to %d", key.directory, epoch, previous+1, key.keyEpoch-1)
		}
		previous = epoch
	}
	t.nameEpochs.Add(key, response.Epochs)
	return response.Epochs, nil
}

// findRetiredHash returns the one of candidates.RetiredHashes that an entry has, or nil.
func (t *Tree) findRetiredHash(ctx context.Context, keys *seal.Keys, candidates *wire.EntryKey) ([]byte, error) {
	for hashes := range slices.Chunk(candidates.RetiredHashes, wire.MaxRetiredHashes*wire.NameHashSize) {
		step := &wire.EntryKey{Parent: candidates.Parent, NameHash: candidates.NameHash, RetiredHashes: hashes}
		switch response, err := t.resolveKeys(ctx, keys, []*wire.EntryKey{step}, true); {
		case errors.Is(err, errcode.NotFound):
			return nil, nil // The directory was removed, which the caller's request reports.
		case err != nil:
			return nil, err
		case len(response.Views) > 0:
			return response.Views[0].RetiredHash, nil
		}
	}
	return nil, nil
}

// recordRetiredHashes saves a change that follows a lookup from repeating it.
func (t *Tree) recordRetiredHashes(keys *seal.Keys, steps []entryName, views []*wire.InodeView) {
	for i, step := range steps[:min(len(steps), len(views)+1)] {
		if keys.Epoch() == 1 || i > 0 && !bytes.Equal(views[i-1].File, step.parent[:]) {
			return
		}
		var hash []byte
		if i < len(views) {
			hash = bytes.Clone(views[i].RetiredHash)
		}
		t.retiredHashes.Add(epochName{step, keys.Epoch()}, hash)
	}
}
