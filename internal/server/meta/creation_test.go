package meta

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
)

// creationLoad makes the commands with which the clients of one device create files, each in its own directory, as those of
// bench's small-files do.
type creationLoad struct {
	store  *kv.Store
	random *rand.ChaCha8
	index  uint64
	count  uint64
	// paths has the entries that lead to each client's directory.
	paths [][]*wire.EntryCondition
}

func newCreationLoad(store *kv.Store, clientCount int) *creationLoad {
	l := &creationLoad{store: store, random: rand.NewChaCha8([32]byte{})}
	createDirectory := func(path ...*wire.EntryCondition) *wire.EntryCondition {
		command, entry := l.encodeCreation(wire.Inode_DIRECTORY, 1, path)
		l.applyEntry([][]byte{command})
		return entry
	}
	top := createDirectory()
	for range clientCount {
		l.paths = append(l.paths, []*wire.EntryCondition{top, createDirectory(top)})
	}
	return l
}

func (l *creationLoad) newBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = l.random.Read(data)
	return data
}

func (l *creationLoad) encodeCreation(inodeType wire.Inode_Type, sessionID uint64, path []*wire.EntryCondition) (command []byte, entry *wire.EntryCondition) {
	entry = &wire.EntryCondition{Key: &wire.EntryKey{Parent: format.RootID[:], NameHash: l.newBytes(wire.NameHashSize)}, Child: l.newBytes(format.IDSize)}
	if len(path) > 0 {
		entry.Key.Parent = path[len(path)-1].Child
	}
	l.count++
	create := &wire.ChangeNamespaceRequest_Create{File: entry.Child, Type: inodeType, SealedAttributes: l.newBytes(104), Key: entry.Key, SealedName: l.newBytes(76)}
	request := &wire.ChangeNamespaceRequest{
		Volume: testVolume, Operation: &wire.OperationID{Session: sessionID, Sequence: l.count}, Conditions: path, Change: &wire.ChangeNamespaceRequest_Create_{Create: create},
	}
	return append([]byte{byte(firstNamespaceKind)}, wire.MustMarshal(&wire.NamespaceCommand{
		Command: &wire.NamespaceCommand_Change{Change: request}, HasTrash: true, AuditsEveryEntry: true,
		Author: &wire.FileAuditDevice{Principal: strings.Repeat("d", 64), MemberName: "member", DeviceName: "device", EvictsInBatches: true},
	})...), entry
}

func (l *creationLoad) encodeEntry(commandCount int) (commands [][]byte, lastFile format.FileID) {
	for range commandCount {
		client := l.count % uint64(len(l.paths))
		command, entry := l.encodeCreation(wire.Inode_FILE, client+1, l.paths[client])
		commands, lastFile = append(commands, command), format.FileID(entry.Child)
	}
	return commands, lastFile
}

func (l *creationLoad) startPrefetch(commands [][]byte) (wait func()) {
	return l.store.StartPrefetch(len(commands), func(reader kv.Reader, index int) { testMachine.Prefetch(reader, commands[index]) })
}

// applyEntry leaves an error of the store to its next call.
func (l *creationLoad) applyEntry(commands [][]byte) {
	l.index++
	entry := consensus.Entry{Index: l.index, Time: time.Unix(1_700_000_000, int64(l.index))}
	_ = l.store.Update(l.index, 1, func(tx kv.Writer) { testMachine.Apply(tx, entry, commands, make([]any, len(commands))) })
}

func (l *creationLoad) requireInode(t testing.TB, file format.FileID) {
	require.NoError(t, l.store.View(func(reader kv.Reader) error {
		require.True(t, namespace.HasInode(reader, testVolume, file))
		return nil
	}))
}

func TestPrefetchedCreationsReadNothingFromDisk(t *testing.T) {
	store := openTestDatabase(t, 64<<20).Store(1)
	load := newCreationLoad(store, 10)
	countMisses := func() uint64 {
		commands, lastFile := load.encodeEntry(100)
		load.startPrefetch(commands)()
		previousCount := store.GetMissCount()
		load.applyEntry(commands)
		load.requireInode(t, lastFile)
		return store.GetMissCount() - previousCount
	}
	countMisses() // The sessions get their slots.
	require.Zero(t, countMisses())
	for _, action := range []wire.SnapshotStep_Action{wire.SnapshotStep_FREEZE, wire.SnapshotStep_CUT, wire.SnapshotStep_THAW} {
		load.applyEntry([][]byte{mustEncodeCommand(t, kindStepSnapshot, &wire.SnapshotStep{Volume: testVolume, Id: 1, Action: action})})
	}
	require.Zero(t, countMisses(), "under a snapshot")
}

func TestPrefetchedHoldsReadNothingFromDisk(t *testing.T) {
	store := openTestDatabase(t, 64<<20).Store(1)
	load := newCreationLoad(store, 100)
	countMisses := func(token uint64) uint64 {
		request := &wire.UpdateHoldsRequest{Volume: testVolume, Session: 1}
		for _, path := range load.paths {
			request.Holds = append(request.Holds, &wire.UpdateHoldsRequest_Hold{File: path[1].Child, Token: token})
		}
		commands := [][]byte{append([]byte{byte(firstNamespaceKind)}, wire.MustMarshal(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_UpdateHolds{UpdateHolds: request}})...)}
		load.startPrefetch(commands)()
		previousCount := store.GetMissCount()
		load.applyEntry(commands)
		return store.GetMissCount() - previousCount
	}
	countMisses(1) // It reads the session's records.
	require.Zero(t, countMisses(2))
	holdCount := 0
	require.NoError(t, store.View(func(reader kv.Reader) error {
		prefix := namespace.GetHoldPrefix(1, testVolume)
		reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, _ []byte) bool { holdCount++; return true })
		return nil
	}))
	require.Equal(t, 200, holdCount)
}
