package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// maxMarkCount bounds the marks: changes that one client makes in sequence, to a file in each shard and to the
// directory tree in turn. A consistent cut has a prefix of them.
const maxMarkCount = 1500

// TestSnapshotSeeds is TestSeeds with a client that creates and deletes snapshots.
func TestSnapshotSeeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(s *simulation) { s.snapshots = &snapshotWorkload{} })
}

// snapshotWorkload is read only after its clients have ended.
type snapshotWorkload struct {
	markFiles [shardCount]format.FileID
	creations []snapshotCreation
	// reads has the contents of each snapshot, as reads that ran during its creation.
	reads []history.Operation
}

// snapshotCreation has the call and return times of a creation, on the clocks of both histories.
type snapshotCreation struct {
	name                 string
	fileTimes, nameTimes [2]int64
}

// delayCuts holds back one shard's cut of every second snapshot. Otherwise all cuts fall within one mark, and even
// shards that ignore the freeze pass.
func delayCuts(observe func(*simcluster.Node, rpc.Peer, rpc.Message)) func(*simcluster.Node, rpc.Peer, rpc.Message) {
	return func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if step, ok := request.(*wire.SnapshotStep); ok && step.Action == wire.SnapshotStep_CUT && step.Id%(2*shardCount) == uint64(step.Shard) {
			time.Sleep(150 * time.Millisecond)
		}
		observe(server, caller, request)
	}
}

func (s *simulation) startSnapshots() {
	for index, foundCount := 0, 0; foundCount < shardCount; index++ {
		id := createFile(s.t, s.volume, fmt.Sprint("marks", index), make([]byte, maxMarkCount))
		if file := &s.snapshots.markFiles[format.GetFileShard(id, shardCount)%shardCount]; *file == (format.FileID{}) {
			*file, foundCount = id, foundCount+1
		}
	}
	marker, administrator := s.cluster.OpenVolume("marker"), s.cluster.OpenVolume("snapshotter")
	s.running.Go(func() { s.writeMarks(marker) })
	s.running.Go(func() { s.createSnapshots(administrator) })
}

func (s *simulation) writeMarks(volume *client.Volume) {
	for ctx, mark := s.t.Context(), 0; mark < maxMarkCount && ctx.Err() == nil && !s.isEnding.Load(); {
		var err error
		if index := mark % (shardCount + 1); index < shardCount {
			err = volume.WriteAt(ctx, s.snapshots.markFiles[index], []byte{1}, int64(mark))
		} else {
			err = volume.SetExtendedAttribute(ctx, format.RootID, fmt.Sprint(mark), []byte{1}, 0)
		}
		if err == nil {
			mark++
		} else if ctx.Err() == nil && !assert.True(s.t, isTolerated(err), "mark %d: %v", mark, err) {
			return
		}
	}
}

func (s *simulation) createSnapshots(volume *client.Volume) {
	ctx, random, w := s.t.Context(), s.newRandom("snapshots"), s.snapshots
	for index := 0; ctx.Err() == nil && (!s.isEnding.Load() || len(w.creations) == 0); index++ {
		time.Sleep(time.Until(getNextBurst(time.Now())) - drawDuration(random, 4*s.syncDelay))
		creation := snapshotCreation{name: fmt.Sprint("snapshot", index)}
		creation.fileTimes[0], creation.nameTimes[0] = s.recorder.GetTime(), s.names.clock.Add(1)
		_, err := volume.CreateSnapshot(ctx, creation.name)
		creation.fileTimes[1], creation.nameTimes[1] = s.recorder.GetTime(), s.names.clock.Add(1)
		if err == nil {
			if w.creations = append(w.creations, creation); random.IntN(3) == 0 {
				deleted := random.IntN(len(w.creations))
				err = volume.DeleteSnapshot(ctx, w.creations[deleted].name)
				w.creations = append(w.creations[:deleted], w.creations[deleted+1:]...)
			}
		}
		if ctx.Err() == nil && !assert.True(s.t, isTolerated(err), "%s: %v", creation.name, err) {
			return
		}
	}
}

// finishSnapshots reads each snapshot, long after the garbage of its time was collected, and deletes all.
func (s *simulation) finishSnapshots() {
	ctx := s.t.Context()
	for _, creation := range s.snapshots.creations {
		view, err := s.volume.OpenSnapshot(ctx, creation.name)
		require.NoError(s.t, err)
		s.checkMarks(ctx, view, creation.name)
		s.recordSnapshot(ctx, view, creation)
		if s.growth != nil {
			s.checkCreatedFiles(view, creation.fileTimes[0])
		}
	}
	infos, err := s.volume.ListSnapshots(ctx)
	require.NoError(s.t, err)
	for _, info := range infos {
		require.NoError(s.t, s.volume.DeleteSnapshot(ctx, info.Name))
	}
	s.t.Logf("snapshots: %d", len(s.snapshots.creations))
}

func (s *simulation) checkMarks(ctx context.Context, view *client.Volume, name string) {
	attributes, err := view.GetExtendedAttributes(ctx, format.RootID)
	require.NoError(s.t, err)
	var isPresent [maxMarkCount]bool
	for _, id := range s.snapshots.markFiles {
		contents := make([]byte, maxMarkCount)
		require.NoError(s.t, getError(view.ReadAt(ctx, id, contents, 0)))
		for mark := range isPresent {
			isPresent[mark] = isPresent[mark] || contents[mark] != 0 || attributes[fmt.Sprint(mark)] != nil
		}
	}
	for mark := 1; mark < maxMarkCount; mark++ {
		require.False(s.t, isPresent[mark] && !isPresent[mark-1], "%s has mark %d without the one before", name, mark)
	}
}

func (s *simulation) recordSnapshot(ctx context.Context, view *client.Volume, creation snapshotCreation) {
	buffer := make([]byte, readSize)
	for _, file := range s.files {
		byteCount, err := view.ReadAt(ctx, file.id, buffer, file.hotOffset)
		require.NoError(s.t, err)
		s.snapshots.reads = append(s.snapshots.reads, history.Operation{
			Client: creation.name, File: file.name, Kind: history.Read, Offset: file.hotOffset, Length: readSize, Data: append([]byte{}, buffer[:byteCount]...),
			CallTime: creation.fileTimes[0], ReturnTime: creation.fileTimes[1], Outcome: history.Succeeded,
		})
	}
	for index := range nameCount {
		info, err := view.Lookup(ctx, format.RootID, formatName(index))
		call := nameCall{kind: "lookup", name: index, token: info.UID, code: errcode.GetCode(err)}
		s.names.operations = append(s.names.operations, porcupine.Operation{Input: call, Call: creation.nameTimes[0], Return: creation.nameTimes[1]})
		if !errors.Is(err, errcode.NotFound) {
			require.NoError(s.t, err)
			byteCount, err := view.ReadAt(ctx, info.ID, buffer, 0)
			require.NoError(s.t, err)
			require.Equal(s.t, fmt.Sprint(info.UID), string(buffer[:byteCount]))
		}
	}
}
