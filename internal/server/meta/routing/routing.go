// Package routing sends a metadata server's own requests to the other Raft groups, wherever they are, and tunnels its
// calls to a peer through a third server while their link is broken or slow.
package routing

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// CallRoundTripCount covers a Call that is redirected or forwarded, and the quorum of the group's leader.
const CallRoundTripCount = 4

// Router is safe for concurrent use.
type Router struct {
	node   *consensus.Node
	client *metaclient.Client
	// topology is the one that client was given last.
	topology atomic.Pointer[wire.Topology]
}

// New returns a Router that follows the topology of node.
func New(node *consensus.Node, pool *rpc.Pool) *Router {
	r := &Router{node: node, client: metaclient.NewForMetaServer(pool, node.GetAddress())}
	r.followTopology()
	return r
}

// GetShardCount returns the number of shards in the newest known topology.
func (r *Router) GetShardCount() uint32 { return uint32(len(r.node.GetTopology().Groups) - 1) }

// ExtendTimeout returns timeout plus the network delay of one Call.
func (r *Router) ExtendTimeout(timeout time.Duration) time.Duration {
	return r.node.ExtendTimeout(timeout, CallRoundTripCount)
}

// CheckShard fails with InvalidArgument if the cluster has no shard with the given index.
func (r *Router) CheckShard(ctx context.Context, index uint32) error {
	if index > r.GetShardCount() { // It may just have been added.
		if err := r.node.Group(format.ClusterGroup).Read(ctx, func(kv.Reader) error { return nil }); err != nil {
			return err
		}
	}
	if count := r.GetShardCount(); index < 1 || index > count {
		return errcode.New(errcode.InvalidArgument, "shard is %d, expected 1 to %d", index, count)
	}
	return nil
}

// CheckCaller refuses a server that was removed. The error is transient, because the caller may just have been added.
func (r *Router) CheckCaller(caller rpc.Peer) error {
	if member := topology.FindMember(r.node.GetTopology(), caller.Name); member == nil || member.Removed {
		return errcode.New(errcode.Unavailable, "%q is not known as a metadata server", caller.Name)
	}
	return nil
}

// DescribeServers returns the part of a ClusterInfo that says where the groups are.
func (r *Router) DescribeServers() *wire.ClusterInfo {
	info := &wire.ClusterInfo{}
	indices := map[string]uint32{}
	for index, member := range r.node.GetMembers() {
		info.MetaAddresses, info.MetaNames = append(info.MetaAddresses, member.Address), append(info.MetaNames, member.Name)
		indices[member.Name] = uint32(index)
	}
	for _, assignment := range r.node.GetTopology().Groups {
		group := &wire.GroupServers{}
		for _, name := range assignment.Servers {
			group.Servers = append(group.Servers, indices[name])
		}
		info.Groups = append(info.Groups, group)
	}
	return info
}

func (r *Router) followTopology() {
	if current := r.node.GetTopology(); r.topology.Load() != current {
		r.client.SetServers(r.DescribeServers())
		r.topology.Store(current)
	}
}

// Call is metaclient.Call.
func Call[Request, Response any](ctx context.Context, r *Router, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	r.followTopology()
	return metaclient.Call(ctx, r.client, group, method, request)
}
