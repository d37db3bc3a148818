package meta_test

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// consensusFilter drops the Raft messages and surveys, forwarded and tunneled ones included, to the addresses that isCut selects.
type consensusFilter struct {
	rpc.Network
	isCut func(address string) bool
}

func (n consensusFilter) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &filteredConn{Conn: conn, address: address, isCut: n.isCut}, nil
}

func (n consensusFilter) DialTunnel(ctx context.Context, proxyAddress, address string) (rpc.Conn, error) {
	conn, err := n.Network.DialTunnel(ctx, proxyAddress, address)
	if err != nil {
		return nil, err
	}
	return &filteredConn{Conn: conn, address: address, isCut: n.isCut}, nil
}

type filteredConn struct {
	rpc.Conn
	address     string
	isCut       func(address string) bool
	hasPreamble bool
	incomplete  []byte
}

func (c *filteredConn) Write(data []byte) (int, error) {
	const methodIDOffset, stepRaftID, surveyID = 5, 90, 92
	const forwardID, headerSize, envelopePrefixSize = 0xfffe, 19, 6
	var kept []byte
	stream := slices.Concat(c.incomplete, data)
	if !c.hasPreamble {
		kept, stream, c.hasPreamble = slices.Clone(stream[:rpc.PreambleSize]), stream[rpc.PreambleSize:], true
	}
	for size := rpc.GetFrameSize(stream); size > 0; size = rpc.GetFrameSize(stream) {
		id, target := binary.BigEndian.Uint16(stream[methodIDOffset:]), c.address
		if envelope := stream[headerSize:size]; id == forwardID && len(envelope) >= envelopePrefixSize {
			addressSize := binary.BigEndian.Uint16(envelope[envelopePrefixSize-2:])
			id, target = binary.BigEndian.Uint16(envelope), string(envelope[envelopePrefixSize:][:addressSize])
		}
		if id != stepRaftID && id != surveyID || !c.isCut(target) {
			kept = append(kept, stream[:size]...)
		}
		stream = stream[size:]
	}
	c.incomplete = stream
	_, err := c.Conn.Write(kept)
	return len(data), err
}

// The coordinator's first step is delayed until another leader has opened a second shard. From that step on, the
// coordinator exchanges no Raft message or survey, so it knows of one shard.
func TestDeposedCoordinatorReturnsNoSnapshotThatLacksAShard(t *testing.T) {
	var (
		deposedName         atomic.Value
		isFirstShardCut     atomic.Bool
		isAddedShardCut     atomic.Bool
		probed, shardOpened chan struct{}
	)
	// The added shard goes to the three servers that have no group.
	options := simcluster.Options{MetaCount: 9, ConfigureMeta: func(config *meta.Config) {
		name := config.Name
		config.ShardCount, config.ReplicaCount = 1, 3
		config.Network = consensusFilter{config.Network, func(address string) bool {
			deposed, ok := deposedName.Load().(string)
			return ok && (name == deposed || strings.HasPrefix(address, deposed+":"))
		}}
	}}
	options.Observe = func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		step, isStep := request.(*wire.SnapshotStep)
		if isStep && deposedName.CompareAndSwap(nil, caller.Name) {
			close(probed)
		}
		if isStep && deposedName.Load() == caller.Name {
			if <-shardOpened; step.Action == wire.SnapshotStep_CUT {
				[]*atomic.Bool{&isFirstShardCut, &isAddedShardCut}[step.Shard-1].Store(true)
			}
		}
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		probed, shardOpened = make(chan struct{}), make(chan struct{})
		releaseSteps := sync.OnceFunc(func() { close(shardOpened) })
		defer releaseSteps()
		o := newOperator(t, cluster)
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		volume := callCluster(o, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName}).Id
		session, err := o.GetSessionID(t.Context())
		require.NoError(t, err)
		nodes := callCluster(o, wire.GetStatus, &wire.Empty{}).Nodes
		leader := nodes[slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return slices.Contains(node.LedGroups, format.ClusterGroup) })]

		var creation errgroup.Group
		creation.Go(func() error {
			_, err := wire.CreateSnapshot.WithMutationID(make([]byte, rpc.MutationIDSize)).Call(t.Context(), o.Pool(), leader.Address, &wire.CreateSnapshotRequest{Volume: volume, Token: 1, Session: session})
			return err
		})
		<-probed
		time.Sleep(3 * time.Second) // Another server is elected.
		callCluster(o, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 2})
		require.Eventually(t, func() bool {
			info, err := o.Meta().RefreshCluster(t.Context())
			return err == nil && info.Placement.AddedShardCount == 1
		}, time.Minute, 100*time.Millisecond)
		releaseSteps()

		err = creation.Wait()
		require.True(t, isFirstShardCut.Load(), "the creation ended before its cut: %v", err)
		require.False(t, isAddedShardCut.Load(), "the coordinator knew of the added shard")
		require.Error(t, err)
	})
}
