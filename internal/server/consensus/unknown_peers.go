package consensus

// A server on an old disk, or one that was down for long, may know none of the present members. They call it, but a
// certificate of a metadata server proves no membership, so their topology cannot be adopted on that evidence. The storage
// servers record each member that is added, and so confirm the callers.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// unknownPeers has the callers that the topology lacked.
type unknownPeers struct {
	mutex         failstop.Mutex
	sendersByName map[string]unknownSender
}

type unknownSender struct {
	address   string
	clusterID uint64
}

// isUnknownPeer is false for a removed member.
func (n *Node) isUnknownPeer(name string) bool {
	return n.findMember(name) == nil && topology.FindMember(n.GetTopology(), name) == nil
}

// recordUnknownPeer does nothing for a known caller. name is that of the caller's certificate.
func (n *Node) recordUnknownPeer(name string, sender *wire.RaftSender) {
	if !n.isUnknownPeer(name) || len(sender.GetAddress()) > maxAddressBytes {
		return
	}
	n.unknownPeers.mutex.Lock()
	defer n.unknownPeers.mutex.Unlock()
	if senders := n.unknownPeers.sendersByName; len(senders) < topology.MaxMemberCount {
		senders[name] = unknownSender{sender.GetAddress(), sender.GetClusterId()}
	}
}

// listUnknownPeers omits the callers of other clusters once the directory is bound.
func (n *Node) listUnknownPeers() (members []Member) {
	n.unknownPeers.mutex.Lock()
	defer n.unknownPeers.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(n.unknownPeers.sendersByName)) {
		if sender, ownID := n.unknownPeers.sendersByName[name], n.GetClusterID(); n.isUnknownPeer(name) && (ownID == 0 || ownID == sender.clusterID) {
			members = append(members, Member{Name: name, Address: sender.address})
		}
	}
	return members
}

// adoptConfirmedTopologies adopts the topologies of the unknown peers that the storage servers confirm as members.
func (n *Node) adoptConfirmedTopologies() {
	members := n.listUnknownPeers()
	if len(members) == 0 || n.config.QueryConfirmedMembers == nil {
		return
	}
	for _, report := range n.config.QueryConfirmedMembers(n.ctx, n.Group(0), members) {
		if report.Identity != nil && isSameCluster(n.identity.current.Load(), report.Identity) {
			n.adoptTopology(report.Topology)
			n.rejoin.wake.notify()
		}
	}
}

// explainUnknownPeers completes the reason for which this server does not vote.
func (n *Node) explainUnknownPeers(blocker error) error {
	if members := n.listUnknownPeers(); blocker != nil && len(members) > 0 && n.GetClusterID() != 0 {
		return fmt.Errorf("%w; this server does not know its callers %v: if they are members, list them with 'added = true' in the meta_servers of its server.toml",
			blocker, listNames(members))
	}
	return blocker
}
