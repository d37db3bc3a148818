package consensus

// Pebble reports neither missing files nor a damaged manifest: it opens an older state. So the log records how far each
// group's store is durable, and a start compares the two. The groups share the database and the log, so a loss in one
// makes the whole directory count as empty until every replica has rejoined.

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// invalidManifestFileName is an empty file in the state directory. It exists from the detection of an invalid record in the
// manifest until a start has accepted the database.
const invalidManifestFileName = "invalid-manifest"

// storedIndex is the applied index below which a group's store cannot be after a restart.
type storedIndex struct {
	value uint64
	// isLogged is set if the log has a value, which that of an earlier release does not. isChanged is set until it has this one.
	isLogged, isChanged bool
	// resetCount counts the deletions of the replica.
	resetCount uint64
}

// recordStoredIndex follows the write that makes the store durable at index, and precedes one that takes it back to index.
func (w *logWriter) recordStoredIndex(index uint64) {
	w.storedIndex.value, w.storedIndex.isChanged = index, true
	w.writeRecord(nil)
}

// persistDatabase makes the stores durable, and starts writing their indices to the log.
func (n *Node) persistDatabase() error {
	groups := n.getGroups()
	samples := make([]storedIndex, len(groups))
	for index, g := range groups {
		g.mutex.Lock()
		if samples[index] = g.writer.storedIndex; g.replica.isHeld.Load() {
			samples[index].value, _ = g.store.Applied()
		}
		g.mutex.Unlock()
	}
	if err := n.database.Persist(); err != nil {
		return err
	}
	for index, g := range groups {
		if !g.lock() {
			return n.newStoppedError()
		}
		value := g.writer.storedIndex.value
		if samples[index].resetCount == g.writer.storedIndex.resetCount {
			value = max(value, samples[index].value)
		}
		g.writer.recordStoredIndex(value)
		g.unlock()
	}
	return nil
}

// checkStoreAgainstLog follows the replay. It returns an error if the database or the log has lost synced data.
func (g *Group) checkStoreAgainstLog() (loss error) {
	applied, _ := g.store.Applied()
	// The log outlasts a deleted replica. A crash can also follow the snapshot of a new one before its first record.
	stored, isCertain := &g.writer.storedIndex, true
	switch base := g.log.getBaseIndex(); {
	case applied < stored.value:
		loss = errcode.New(errcode.Corrupt, "the database of group %d ends at entry %d, but had stored entry %d", g.index, applied, stored.value)
		stored.value, stored.isChanged = applied, true
	case applied < base:
		loss = errcode.New(errcode.Corrupt, "the database of group %d ends at entry %d, but its log starts after entry %d", g.index, applied, base)
		isCertain = g.replica.isAssigned() && (!stored.isLogged || stored.value > 0)
	case applied > 0 && g.term == 0:
		loss = errcode.New(errcode.Corrupt, "the database of group %d ends at entry %d, but its log has no record", g.index, applied)
		isCertain = g.node.continuity.replayedPosition == 0
	}
	if isCertain || len(g.node.membership.founders) == 1 {
		return loss
	}
	g.rejoiner.isEmpty = true
	return nil
}

// recordInvalidManifest reports whether this start, or an earlier one that failed, has found an invalid record in the manifest.
// It precedes kv.Open, which replaces the manifest. A server with peers needs no file, because markDirectoryEmpty records its loss.
func (n *Node) recordInvalidManifest(stateDirectory string) (isInvalid bool, err error) {
	fileSystem := n.config.FS
	isInvalid, err = disk.HasInvalidManifestRecord(fileSystem, stateDirectory)
	if err != nil || len(n.membership.founders) != 1 {
		return isInvalid, err
	}
	if isInvalid {
		return true, disk.WriteFile(fileSystem, stateDirectory, invalidManifestFileName, nil)
	}
	if _, err = fileSystem.Stat(fileSystem.PathJoin(stateDirectory, invalidManifestFileName)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// hasUncheckedStore directly follows the replay. It reports whether an earlier release has removed all entries of a group from
// the log, without recording a stored index. checkStoreAgainstLog then accepts any state of that group's store.
func (n *Node) hasUncheckedStore() bool {
	groups := n.getGroups()
	return n.log.ListSegments()[0].Number > 1 &&
		!slices.ContainsFunc(groups, func(g *Group) bool { return g.writer.storedIndex.isLogged }) &&
		slices.ContainsFunc(groups, func(g *Group) bool { return g.replica.isAssigned() && g.term > 0 && g.log.getLastIndex() == 0 })
}

// hasStoredLoggedEntry directly follows the replay. It reports whether the database has an entry that the log has too. The stores are
// written back together, so the database then also has the earlier entries that the log has dropped.
func (n *Node) hasStoredLoggedEntry() bool {
	return slices.ContainsFunc(n.getGroups(), func(g *Group) bool {
		applied, _ := g.store.Applied()
		return g.log.getLastIndex() > 0 && applied > g.log.getBaseIndex()
	})
}

// checkLogSegments returns an error if a segment between two others is missing.
func (n *Node) checkLogSegments() error {
	segments := n.log.ListSegments()
	for index, segment := range segments {
		if expected := segments[0].Number + uint64(index); segment.Number != expected {
			return errcode.New(errcode.Corrupt, "the Raft log lacks segment %d", expected)
		}
	}
	return nil
}

// markDirectoryEmpty precedes the first write of the log. It removes the membership file, so that a restart does not
// forget loss. A server without peers cannot start.
func (n *Node) markDirectoryEmpty(loss error) error {
	if len(n.membership.founders) == 1 {
		return loss
	}
	n.logger.Warn("the disk counts as empty", "cause", loss)
	n.membership.isInitialized.Store(false)
	for _, g := range n.getGroups() {
		g.rejoiner.isEmpty = true
	}
	return n.removeFileDurably(n.config.Directory, membershipFileName)
}

// removeFileDurably accepts a missing file.
func (n *Node) removeFileDurably(directory, name string) error {
	fileSystem := n.config.FS
	if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.SyncDirectory(fileSystem, directory)
}
