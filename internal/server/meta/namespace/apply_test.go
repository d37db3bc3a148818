package namespace

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const (
	testVolume     = 7
	testShardCount = 1
)

// testShard is a kv.Writer over a map, to which namespace commands are applied.
type testShard struct {
	records map[string][]byte
	index   uint64
}

func newTestShard() *testShard { return &testShard{records: map[string][]byte{}} }

func (s *testShard) Get(key []byte) []byte { return s.records[string(key)] }
func (s *testShard) Set(key, value []byte) { s.records[string(key)] = append([]byte{}, value...) }
func (s *testShard) Delete(key []byte)     { delete(s.records, string(key)) }

func (s *testShard) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if key >= string(lower) && key < string(upper) && !visit([]byte(key), s.records[key]) {
			return
		}
	}
}

func (s *testShard) listRecords(lowerPrefix, upperPrefix byte) map[string][]byte {
	selected := maps.Clone(s.records)
	maps.DeleteFunc(selected, func(key string, _ []byte) bool { return key[0] < lowerPrefix || key[0] > upperPrefix })
	return selected
}

func (s *testShard) applyCommand(command []byte) result {
	s.index++
	return Apply(s, consensus.Entry{Index: s.index, Time: time.Unix(int64(s.index), 0)}, command).(result)
}

// encodeChange encodes one of the change messages as the next operation of a slot.
func (s *testShard) encodeChange(slot uint32, change any) []byte {
	request := &wire.ChangeNamespaceRequest{Volume: testVolume, Operation: &wire.OperationID{Session: 1, Slot: slot, Sequence: s.index + 1}}
	switch change := change.(type) {
	case *wire.ChangeNamespaceRequest_Create:
		request.Change = &wire.ChangeNamespaceRequest_Create_{Create: change}
	case *wire.ChangeNamespaceRequest_Link:
		request.Change = &wire.ChangeNamespaceRequest_Link_{Link: change}
	case *wire.ChangeNamespaceRequest_Remove:
		request.Change = &wire.ChangeNamespaceRequest_Remove_{Remove: change}
	case *wire.ChangeNamespaceRequest_Rename:
		request.Change = &wire.ChangeNamespaceRequest_Rename_{Rename: change}
	case *wire.ChangeNamespaceRequest_SetAttributes:
		request.Change = &wire.ChangeNamespaceRequest_SetAttributes_{SetAttributes: change}
	}
	return encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_Change{Change: request}})
}

func (s *testShard) applyChange(change any) error {
	return s.applyCommand(s.encodeChange(0, change)).err
}

func encodeHold(file []byte, token uint64, release bool) []byte {
	holds := []*wire.UpdateHoldsRequest_Hold{{File: file, Token: token, Release: release}}
	request := &wire.UpdateHoldsRequest{Volume: testVolume, Session: 1, Holds: holds}
	return encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_UpdateHolds{UpdateHolds: request}})
}

func encodeReclaim(throughSequence uint64) []byte {
	reclaim := &wire.NamespaceCommand_ReclaimOrphans{ThroughSequence: throughSequence, ShardCount: testShardCount}
	return encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReclaimOrphans_{ReclaimOrphans: reclaim}})
}

func encodeTrim(throughSequence uint64) []byte {
	trim := &wire.NamespaceCommand_TrimTombstones{TargetShard: 1, ThroughSequence: throughSequence}
	return encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_TrimTombstones_{TrimTombstones: trim}})
}

func encodeSessionRelease() []byte {
	return encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReleaseSession{ReleaseSession: 1}})
}

// makeID returns the ID of the root for number 1.
func makeID(number int) []byte {
	return append(make([]byte, format.IDSize-2), byte(number>>8), byte(number))
}

func makeKey(parent int, name byte) *wire.EntryKey {
	return &wire.EntryKey{Parent: makeID(parent), NameHash: bytes.Repeat([]byte{name}, wire.NameHashSize)}
}

func makeCreate(file int, inodeType wire.Inode_Type, key *wire.EntryKey) *wire.ChangeNamespaceRequest_Create {
	return &wire.ChangeNamespaceRequest_Create{File: makeID(file), Type: inodeType, SealedAttributes: []byte{1}, Key: key, SealedName: []byte{1}}
}

func (s *testShard) hasInode(file int) bool {
	return HasInode(s, testVolume, format.FileID(makeID(file)))
}

// generateCommand returns a well-formed command over a few IDs and names, so that they often collide.
func (s *testShard) generateCommand(random *rand.Rand) []byte {
	generateFile := func() int { return 1 + random.IntN(1+random.IntN(16)) }
	generateKey := func() *wire.EntryKey { return makeKey(generateFile(), byte(random.IntN(3))) }
	generateFlag := func() bool { return random.IntN(3) == 0 }
	findValue := func(key *wire.EntryKey) *wire.EntryValue {
		value := &wire.EntryValue{Child: makeID(generateFile()), SealedName: []byte{2}}
		if child, _ := (treeReader{s, testVolume}).findEntry(key); child != nil && random.IntN(8) > 0 {
			value.Child = child.File
		}
		return value
	}
	switch random.IntN(16) {
	case 0, 1:
		return s.encodeChange(0, makeCreate(generateFile(), wire.Inode_DIRECTORY, generateKey()))
	case 2:
		return s.encodeChange(0, makeCreate(generateFile(), wire.Inode_Type(1+random.IntN(3)), []*wire.EntryKey{nil, generateKey(), generateKey()}[random.IntN(3)]))
	case 3:
		return s.encodeChange(0, &wire.ChangeNamespaceRequest_Link{Key: generateKey(), Value: findValue(generateKey()), Replace: generateFlag()})
	case 4, 5, 6:
		return s.encodeChange(0, &wire.ChangeNamespaceRequest_Remove{Key: generateKey(), Directory: generateFlag()})
	case 7:
		value := &wire.VersionedValue{Version: random.Uint64N(4), Sealed: []byte{3}}
		return s.encodeChange(0, &wire.ChangeNamespaceRequest_SetAttributes{File: makeID(generateFile()), Value: value, Extended: generateFlag()})
	case 8:
		return encodeHold(makeID(generateFile()), 0, !generateFlag())
	case 9:
		return [][]byte{encodeReclaim(random.Uint64N(200)), encodeTrim(random.Uint64N(20)), encodeSessionRelease()}[random.IntN(3)]
	default:
		rename := &wire.ChangeNamespaceRequest_Rename{Source: generateKey(), Destination: generateKey(), NoReplace: generateFlag()}
		if rename.DestinationValue = findValue(rename.Source); generateFlag() {
			rename.SourceValue = findValue(rename.Destination)
		}
		return s.encodeChange(0, rename)
	}
}

// checkInvariants recomputes every count from the entries and holds.
func (s *testShard) checkInvariants(t *testing.T) {
	type counts struct{ links, holds, entries, subdirectories uint32 }
	expected := map[address]counts{}
	addCounts := func(target address, added counts) {
		c := expected[target]
		expected[target] = counts{c.links + added.links, c.holds + added.holds, c.entries + added.entries, c.subdirectories + added.subdirectories}
	}
	for key, value := range s.records {
		switch key := []byte(key); key[0] {
		case prefixInode, prefixExtendedAttributes:
			addCounts(decodeAddress(key[1:]), counts{})
		case prefixHold:
			addCounts(decodeHold(key).target, counts{holds: 1})
		case prefixEntry:
			parent := decodeAddress(key[1:])
			child := address{parent.volume, format.FileID(wire.DecodeStored[wire.EntryValue](value).Child)}
			addCounts(child, counts{links: 1})
			addCounts(parent, counts{entries: 1})
			if inode := (treeReader{s, child.volume}).findInode(child.file); inode.GetType() == wire.Inode_DIRECTORY {
				require.Equal(t, parent.file[:], inode.Parent)
				addCounts(parent, counts{subdirectories: 1})
			}
		}
	}
	holdCounts := map[format.VolumeID]int64{testVolume: 0}
	for target, c := range expected {
		holdCounts[target.volume] += int64(c.holds)
	}
	for volume, count := range holdCounts {
		require.Equal(t, count*session.RecordBytes, session.GetUsage(s, uint64(volume)))
	}
	for target, c := range expected {
		tree := treeReader{s, target.volume}
		inode := tree.findInode(target.file)
		require.NotNil(t, inode, "inode %s", target.file)
		if target.file == format.RootID {
			c.links++
		}
		require.Equal(t, c, counts{inode.LinkCount, inode.HoldCount, uint32(inode.EntryCount), inode.SubdirectoryCount}, "inode %s", target.file)
		require.Equal(t, c.links+c.holds == 0, inode.OrphanSequence != 0)
		if inode.OrphanSequence != 0 && inode.TrashState != wire.Inode_TRASHED { // A trashed inode has left the queue.
			require.Equal(t, target, getOrphanQueue().getItem(s, inode.OrphanSequence).address)
		}
		if inode.Type != wire.Inode_DIRECTORY || c.links == 0 {
			require.Zero(t, c.entries)
			continue
		}
		require.EqualValues(t, 1, c.links)
		for depth, ancestor := 0, target.file; ancestor != format.RootID; depth++ {
			require.Less(t, depth, len(expected), "directory %s is in a loop", target.file)
			ancestor = format.FileID(tree.findInode(ancestor).Parent)
		}
	}
}

func TestRandomCommandsKeepInvariants(t *testing.T) {
	errorCounts := map[errcode.Code]int{}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s, random := newTestShard(), rand.New(rand.NewPCG(seed, 0))
			for range 1000 {
				before := s.listRecords(prefixInode, prefixHold)
				err := s.applyCommand(s.generateCommand(random)).err
				errorCounts[errcode.GetCode(err)]++
				if err == nil {
					s.checkInvariants(t)
				} else if !maps.EqualFunc(before, s.listRecords(prefixInode, prefixHold), bytes.Equal) {
					t.Fatalf("a command changed the tree and failed with %v", err)
				}
			}
		})
	}
	for _, code := range []errcode.Code{0, errcode.Exists, errcode.NotEmpty, errcode.IsDirectory, errcode.NotDirectory, errcode.Conflict, errcode.FileDeleted} {
		require.Greater(t, errorCounts[code], 20, "commands with result %v", code)
	}
}

func FuzzApply(f *testing.F) {
	populated, random := newTestShard(), rand.New(rand.NewPCG(1, 0))
	for range 300 {
		populated.applyCommand(populated.generateCommand(random))
	}
	for range 30 {
		f.Add(populated.generateCommand(random), populated.generateCommand(random))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := &testShard{maps.Clone(populated.records), populated.index}
		Prefetch(s, first)
		s.applyCommand(first)
		s.applyCommand(second)
		s.checkInvariants(t)
	})
}

func TestDuplicateRepeatsOutcome(t *testing.T) {
	s, key := newTestShard(), makeKey(1, 'a')
	remove := s.encodeChange(1, &wire.ChangeNamespaceRequest_Remove{Key: key})
	require.ErrorIs(t, s.applyCommand(remove).err, errcode.NotFound)
	create := s.encodeChange(2, makeCreate(2, wire.Inode_FILE, key))
	first := s.applyCommand(create)
	require.NoError(t, first.err)

	before := maps.Clone(s.records)
	require.ErrorIs(t, s.applyCommand(remove).err, errcode.NotFound, "a failed operation must not apply later")
	second := s.applyCommand(create)
	require.NoError(t, second.err)
	require.Equal(t, wire.MustMarshal(first.view), wire.MustMarshal(second.view))
	require.Equal(t, before, s.records)
}

func TestHoldsStopAtTheShareOfTheirVolume(t *testing.T) {
	s := newTestShard()
	require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, makeKey(1, 'a'))))
	session.AddUsage(s, testVolume, session.MaxUsageBytes/4*3-session.RecordBytes)
	require.NoError(t, s.applyCommand(encodeHold(makeID(2), 1, false)).err)
	require.ErrorIs(t, s.applyCommand(encodeHold(makeID(2), 2, false)).err, errcode.TooLarge)
	require.NoError(t, s.applyCommand(encodeHold(makeID(2), 1, true)).err)
	require.NoError(t, s.applyCommand(encodeHold(makeID(2), 2, false)).err)
}

func TestExpiredSessionCannotCreateOrHold(t *testing.T) {
	s := newTestShard()
	require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, nil)))
	s.applyCommand(encodeSessionRelease())
	s.applyCommand(encodeReclaim(100))
	require.True(t, s.hasInode(2), "the session is live")

	require.NoError(t, session.SetLiveSessions(s, &wire.LiveSessions{Version: 1, HighestId: 1}))
	require.ErrorIs(t, s.applyChange(makeCreate(3, wire.Inode_FILE, makeKey(1, 'a'))), errcode.SessionExpired)
	require.ErrorIs(t, s.applyCommand(encodeHold(makeID(2), 9, false)).err, errcode.SessionExpired)
	require.False(t, s.hasInode(3))
	require.EqualValues(t, 1, findNextHolder(s, 0))
	s.applyCommand(encodeSessionRelease())
	s.applyCommand(encodeReclaim(100))
	require.False(t, s.hasInode(2))
	require.Zero(t, findNextHolder(s, 0))
}

func TestReleasingLastHoldRestartsGracePeriod(t *testing.T) {
	s, key := newTestShard(), makeKey(1, 'a')
	require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, key)))
	require.NoError(t, s.applyChange(&wire.ChangeNamespaceRequest_Remove{Key: key}))
	s.applyCommand(encodeHold(makeID(2), 5, false))
	s.applyCommand(encodeHold(makeID(2), 5, true))
	s.applyCommand(encodeReclaim(1))
	require.True(t, s.hasInode(2))
	require.Empty(t, ListTombstones(s, 1, 0, 10))
	s.applyCommand(encodeReclaim(2))
	require.False(t, s.hasInode(2))
	require.Len(t, ListTombstones(s, 1, 0, 10), 1)
}

func TestCleanupRunsInBatchesAndLeavesNoRecords(t *testing.T) {
	const fileCount = cleanupBatchSize + 10
	s, key := newTestShard(), makeKey(1, 'a')
	require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_SPECIAL, key)))
	for i := range fileCount {
		require.ErrorIs(t, s.applyChange(makeCreate(3+i, wire.Inode_FILE, key)), errcode.Exists)
	}
	require.True(t, s.applyCommand(encodeReclaim(fileCount)).more)
	require.False(t, s.applyCommand(encodeReclaim(fileCount)).more)
	tombstones := ListTombstones(s, 1, 5, 1000)
	require.Len(t, tombstones, fileCount-5)
	require.Equal(t, makeID(3+5), tombstones[0].Key.File[:])

	require.True(t, s.applyCommand(encodeTrim(1000)).more)
	require.False(t, s.applyCommand(encodeTrim(1000)).more)
	require.Len(t, s.listRecords(prefixOrphan, prefixTombstone), 2, "only the bounds of the two queues remain")
}

func TestKeyEpochFenceRefusesOnlyNewChanges(t *testing.T) {
	s := newTestShard()
	applied := s.encodeChange(1, makeCreate(3, wire.Inode_FILE, makeKey(1, 'b')))
	require.NoError(t, s.applyCommand(applied).err)
	batch := content.Shard{Index: 1, ShardCount: testShardCount, PlacementGroupCount: 1}.NewBatch(s, time.Unix(1, 0))
	require.NoError(t, batch.FollowAccess(&wire.FollowAccessCommand{Changes: []*wire.AccessChange{{Version: 1, Volume: testVolume, KeyEpoch: 2}}}))
	require.NoError(t, s.applyCommand(applied).err, "a resent change keeps its outcome")

	var command wire.NamespaceCommand
	require.NoError(t, command.UnmarshalVTUnsafe(s.encodeChange(0, makeCreate(2, wire.Inode_FILE, makeKey(1, 'a')))[1:]))
	command.GetChange().KeyEpoch = 1
	before := maps.Clone(s.records)
	require.ErrorIs(t, s.applyCommand(encodeCommand(&command)).err, errcode.StaleKeyEpoch)
	require.Equal(t, before, s.records)

	command.GetChange().KeyEpoch = 2
	require.NoError(t, s.applyCommand(encodeCommand(&command)).err, "the same operation under the new epoch")
	require.True(t, s.hasInode(2))
}

func TestRetainedHoldsEndAtTheirDeadline(t *testing.T) {
	s := newTestShard()
	require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, nil)))
	require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: testVolume, Session: 1, Retain: true}).err)
	require.NoError(t, session.SetLiveSessions(s, &wire.LiveSessions{Version: 1, HighestId: 1}))
	require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: testVolume + 1, Session: 2, PreviousSession: 1}).err)
	for _, isExpected := range []bool{true, true, false} {
		s.applyCommand(encodeSessionRelease())
		s.applyCommand(encodeReclaim(100))
		require.Equal(t, isExpected, s.hasInode(2))
		s.index += uint64(wire.HoldRetention.Seconds() / 2) // The time of a command is its index.
	}
	require.Zero(t, findNextHolder(s, 0))
}
