package mirror_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// mutateMessage clears or changes some fields at any depth.
func mutateMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field, isChosen := fields.Get(index), random.IntN(24) == 0
		switch value := message.Get(field); {
		case isChosen && random.IntN(2) == 0:
			message.Clear(field)
		case field.Message() != nil && field.IsList():
			for position := range value.List().Len() {
				mutateMessage(random, value.List().Get(position).Message())
			}
		case field.Message() != nil && message.Has(field):
			mutateMessage(random, value.Message())
		case !isChosen || field.IsList():
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes(value.Bytes()[:random.IntN(len(value.Bytes())+1)]))
		case field.Kind() == protoreflect.Uint64Kind && field.ContainingOneof() == nil:
			message.Set(field, protoreflect.ValueOfUint64(random.Uint64()>>random.IntN(64)))
		case field.Kind() == protoreflect.Uint32Kind && field.ContainingOneof() == nil:
			message.Set(field, protoreflect.ValueOfUint32(random.Uint32()>>random.IntN(32)))
		}
	}
}

// FuzzImports sends mutations of a mirror's requests as the standby's owner. No server may panic or stop, also in a promotion.
func FuzzImports(f *testing.F) {
	longtest.SkipUnlessEnabled(f)
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		var mutex sync.Mutex
		var recorded []proto.Message
		observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			mutex.Lock()
			defer mutex.Unlock()
			switch request := request.(type) {
			case *wire.ImportRecordsRequest, *wire.ImportWindowRequest:
				recorded = append(recorded, proto.Clone(request.(proto.Message)))
			case *wire.SiteCommand:
				if request.GetApplyCatalog() != nil || request.GetFollow() != nil {
					recorded = append(recorded, proto.Clone(request))
				}
			}
		}
		simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, east *simcluster.Cluster) {
			p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: east, Observe: observe})}
			volume := p.openDefault(east)
			newWorkload(volume, seed).runChanges(t, 30)
			require.NoError(t, volume.CreateSnapshot(t.Context(), "snapshot"))
			east.AddPersonDevice(p.dial(east), "alice", "alice-laptop")
			m := p.startMirror(east, p.west, mirror.Options{})
			p.waitUntilMirrored(p.west)
			require.NoError(t, m.stop())
			mutex.Lock()
			requests := recorded
			mutex.Unlock()
			sendMutations(t, p.dialOperator(p.west), requests, rand.New(rand.NewPCG(seed, 0)))
			_, err := mirror.Promote(t.Context(), p.dialOperator(p.west))
			requireNoPanic(t, err)
			time.Sleep(30 * time.Second)
			for _, node := range p.west.GetNodes() {
				require.Empty(t, node.Failed(), node.Name)
			}
		})
	})
}

// requireNoPanic accepts any refusal. A panic in a handler gives Internal.
func requireNoPanic(t *testing.T, err error) {
	if err != nil {
		require.NotEqual(t, errcode.Internal, errcode.GetCode(err), "%v", err)
	}
}

func sendMutations(t *testing.T, c *client.Client, requests []proto.Message, random *rand.Rand) {
	sessionID, err := c.GetSessionID(t.Context())
	require.NoError(t, err)
	volumes, err := mirror.ListVolumes(t.Context(), c)
	require.NoError(t, err)
	follow, checkpoint := proto.CloneOf(requests[0].(*wire.SiteCommand)), volumes[0].Checkpoint.Id
	follow.GetFollow().TakesOver = true
	round := &wire.SiteCommand_Volume{Id: volumes[0].Id, Checkpoint: checkpoint, Snapshot: &wire.SnapshotInfo{Id: checkpoint + 2}}
	for _, command := range []*wire.SiteCommand{follow, {Command: &wire.SiteCommand_BeginRound{BeginRound: round}}} {
		command.Session = sessionID
		_, err := session.CallCluster(t.Context(), c.Client, wire.ChangeSite, command)
		require.NoError(t, err)
	}
	for sequence := range uint64(1000) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		target := &wire.ImportTarget{Volume: round.Id, Snapshot: round.Snapshot.Id, Session: sessionID}
		request := proto.Clone(requests[random.IntN(len(requests))])
		mutateMessage(random, request.ProtoReflect())
		switch request := request.(type) {
		case *wire.ImportRecordsRequest:
			request.Target = target
			_, err = session.Call(ctx, c.Client, format.GetVolumeShard(format.VolumeID(round.Id), c.ShardCount()), wire.ImportRecords, request)
		case *wire.ImportWindowRequest:
			var file format.FileID
			copy(file[:], request.File)
			request.Target, request.Operation = target, &wire.OperationID{Session: sessionID, Slot: 1, Sequence: sequence + 1, Nonce: 1}
			_, err = session.Call(ctx, c.Client, format.GetFileShard(file, c.ShardCount()), wire.ImportWindow, request)
		case *wire.SiteCommand:
			site, siteErr := mirror.GetSite(t.Context(), c)
			require.NoError(t, siteErr)
			if request.Session = sessionID; request.GetApplyCatalog() != nil {
				request.GetApplyCatalog().From = site.Catalog
			}
			_, err = session.CallCluster(ctx, c.Client, wire.ChangeSite, request)
		}
		cancel()
		requireNoPanic(t, err)
	}
}
