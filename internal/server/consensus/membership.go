package consensus

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/mutation"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	// topologyKey holds a wire.Topology in group 0.
	topologyKey     = "\x00replacements"
	maxAddressBytes = 255
	// livenessTimeout is how long ReplaceMember waits for an answer from the old address.
	livenessTimeout = timing.QueryTimeout / 2
)

// membership holds the newest topology that this server has heard of. Every topology is committed, or forked by a
// recovery (lineage.go), so it is adopted from any source: group 0, the membership file, a survey or another group's log.
type membership struct {
	// founders has the sorted names of Config.Members.
	founders []string
	// isInitialized is true once the membership file exists. recordedVersion serves isRecorded.
	isInitialized   atomic.Bool
	recordedVersion atomic.Uint64
	changed         signal
	// replicaRetired wakes runReplicaRelease.
	replicaRetired signal
	// lacksChecksum is set while the file is that of an older release. runMembershipWriter owns it.
	lacksChecksum bool

	// mutex serializes the changes of view.
	mutex failstop.Mutex
	view  atomic.Pointer[membershipView]
}

// membershipView is an immutable topology, completed from the configuration.
type membershipView struct {
	*wire.Topology
	// stored is what is written and sent. It is nil in a cluster that has never changed.
	stored *wire.Topology
	// members has the members that are not removed.
	members []Member
	// peers and peerList have the other members, and the configured servers that the topology lacks.
	peers    map[string]*peer
	peerList []*peer
	selfName string
	// replicaCount is the number of this server's replicas.
	replicaCount int
}

func (n *Node) getView() *membershipView { return n.membership.view.Load() }

// isAssigned reports whether this server should have a replica of group. Every server follows group 0.
func (view *membershipView) isAssigned(group uint32) bool {
	return group == 0 || topology.IsHolder(getAssignment(view.Topology, group), view.selfName)
}

// getAssignment returns nil for a group that does not exist in current.
func getAssignment(current *wire.Topology, group uint32) *wire.Assignment {
	if groups := current.GetGroups(); int(group) < len(groups) {
		return groups[group]
	}
	return nil
}

// getMemberID returns a server's Raft ID. That of an added server depends only on its name, so that it is known
// on an empty disk.
func (n *Node) getMemberID(name string) uint64 {
	if index, isFounder := slices.BinarySearch(n.membership.founders, name); isFounder {
		return uint64(index + 1)
	}
	return 1<<32 | uint64(crc32.ChecksumIEEE([]byte(name)))
}

func (n *Node) newPeer(member Member) *peer {
	p := &peer{id: n.getMemberID(member.Name), name: member.Name, configuredAddress: member.Address, previousAddress: member.PreviousAddress}
	p.address.Store(&member.Address)
	return p
}

func (n *Node) loadMembership() error {
	founders, err := sortMembers(n.config.Members, n.config.ReplicaCount)
	if err != nil {
		return err
	}
	n.membership.founders, n.membership.changed = listNames(founders), newSignal()
	n.membership.replicaRetired = newSignal()
	configured := map[string]*peer{}
	for _, member := range slices.Concat(n.config.AddedMembers, founders) {
		configured[member.Name] = n.newPeer(member)
	}
	if n.self = configured[n.config.Name]; n.self == nil {
		return newUnknownMemberError(n.config.Name)
	}
	n.membership.view.Store(n.newView(nil, configured))
	file, hasChecksum, err := readMembershipFile(n.config.FS, n.config.Directory)
	if err != nil {
		return err
	}
	if file == nil && len(founders) == 1 {
		return errcode.New(errcode.NotFound, "directory %s is not initialized, and there is no other metadata server to copy from", n.config.Directory)
	}
	if file == nil {
		return nil
	}
	if names := n.membership.founders; !slices.Equal(names, file.Names) {
		return newOtherFoundersError(names, n.config.Directory, file.Names)
	}
	n.membership.isInitialized.Store(true)
	n.membership.lacksChecksum = !hasChecksum
	n.membership.recordedVersion.Store(file.Topology.GetVersion())
	n.adoptTopology(file.Topology)
	return nil
}

// newView reuses knownPeers, and updates their addresses.
func (n *Node) newView(stored *wire.Topology, knownPeers map[string]*peer) *membershipView {
	view := &membershipView{Topology: stored, stored: stored, peers: maps.Clone(knownPeers), selfName: n.self.name}
	if len(stored.GetGroups()) == 0 {
		view.Topology = topology.New(n.membership.founders, n.config.GroupCount, n.config.ReplicaCount)
		view.Version, view.Forks = stored.GetVersion(), stored.GetForks()
		for _, member := range view.Members {
			member.Address = topology.FindMember(stored, member.Name).GetAddress()
		}
	}
	view.peers[n.self.name] = n.self
	for _, member := range view.Members {
		if member.Removed {
			delete(view.peers, member.Name)
			continue
		}
		p := cmp.Or(view.peers[member.Name], n.newPeer(Member{Name: member.Name, Address: member.Address}))
		if address := p.translateAddress(member.Address); address != "" && address != p.getAddress() {
			p.address.Store(&address)
			n.logger.Info("a metadata server has a new address", "member", member.Name, "address", address)
		}
		view.peers[member.Name], view.members = p, append(view.members, Member{Name: p.name, Address: p.getAddress()})
	}
	delete(view.peers, n.self.name)
	view.peerList = slices.SortedFunc(maps.Values(view.peers), func(a, b *peer) int { return cmp.Compare(a.name, b.name) })
	for group := range view.Groups {
		if view.isAssigned(uint32(group)) {
			view.replicaCount++
		}
	}
	return view
}

// translateAddress returns the address that applies while the topology has storedAddress.
func (p *peer) translateAddress(storedAddress string) string {
	if storedAddress != "" && storedAddress == p.previousAddress {
		return p.configuredAddress
	}
	return storedAddress
}

// RecordMovedAddresses replaces each address in next that the configuration has as a Member.PreviousAddress.
func (n *Node) RecordMovedAddresses(next *wire.Topology) {
	for _, member := range next.Members {
		if p := n.findMember(member.Name); p != nil {
			member.Address = p.translateAddress(member.Address)
		}
	}
}

func listNames(members []Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func newUnknownMemberError(name string) error {
	return errcode.New(errcode.NotFound, "%q is not one of the metadata servers", name)
}

// GetMembers returns the members with their current addresses. The caller must not modify the result.
func (n *Node) GetMembers() []Member { return n.getView().members }

// GetTopology returns the newest topology that this server knows. It includes every change that a read of group 0
// has seen. The caller must not modify it.
func (n *Node) GetTopology() *wire.Topology { return n.getView().Topology }

// UpdateTopology commits the changes, if any, that modify makes to a copy of the topology. modify may be called
// more than once. Only the leader of group 0 accepts it.
func (n *Node) UpdateTopology(ctx context.Context, origin *rpc.Mutation, modify func(*wire.Topology) error) error {
	g := n.Group(0)
	for {
		// A recovery can lose the entry of a topology that servers have adopted. It is then committed again.
		knownVersion, isStored := n.GetTopology().Version, false
		err := g.Read(ctx, func(reader kv.Reader) error {
			isStored = loadTopology(reader).Version >= knownVersion
			return nil
		})
		if err = cmp.Or(err, g.CheckLeader()); err != nil {
			return err
		}
		previous := n.GetTopology()
		next := proto.CloneOf(previous)
		// A mutation is recorded even if it changes nothing, so that a late copy of it cannot undo a later one.
		mutationID := origin.GetID()
		if err := modify(next); err != nil {
			return g.refuseUnlessApplied(ctx, mutationID, err)
		} else if isStored && mutationID == nil && proto.Equal(next, previous) {
			return nil
		}
		if err := cmp.Or(topology.Validate(next), n.checkMemberIDs(next)); err != nil {
			return err
		}
		if index, err := g.proposer.commitControlEntry(ctx, origin, &wire.CommandBatch{Topology: next, MutationId: mutationID}); index != 0 || err != nil {
			return err
		}
	}
}

// refuseUnlessApplied returns refusal, or nil if an earlier copy of the mutation has applied.
func (g *Group) refuseUnlessApplied(ctx context.Context, mutationID []byte, refusal error) error {
	return g.Read(ctx, func(reader kv.Reader) error {
		if result, err := mutation.FindResult(reader, mutationID); result != nil || err != nil {
			return err
		}
		return refusal
	})
}

func (n *Node) checkMemberIDs(next *wire.Topology) error {
	namesByID := map[uint64]string{}
	for _, member := range next.Members {
		id := n.getMemberID(member.Name)
		if other, isTaken := namesByID[id]; isTaken {
			return errcode.New(errcode.Exists, "metadata servers %s and %s would have the same Raft ID; choose another name", other, member.Name)
		}
		namesByID[id] = member.Name
	}
	return nil
}

// ReplaceMember moves a member to a new address, where a server with the same name then starts,
// usually on an empty disk. Only the leader of group 0 accepts it.
//
// The old server must never run again. This is refused while it answers, and servers that have
// learned of the replacement ignore it.
func (n *Node) ReplaceMember(ctx context.Context, origin *rpc.Mutation, replacement Member) error {
	g := n.Group(0)
	if err := g.CheckLeader(); err != nil {
		return err
	}
	member := n.findMember(replacement.Name)
	if member == nil || topology.FindMember(n.GetTopology(), member.name) == nil {
		return newUnknownMemberError(replacement.Name)
	}
	if err := n.CheckAddress(replacement); err != nil {
		return err
	}
	if address := member.getAddress(); address != replacement.Address && n.isAnswering(ctx, member) {
		return errcode.New(errcode.Conflict, "metadata server %s still runs at %s: stop it first", member.name, address)
	}
	// The entry changes the stored topology, which must be the newest.
	if err := n.UpdateTopology(ctx, rpc.NoMutation, func(*wire.Topology) error { return nil }); err != nil {
		return err
	}
	_, err := g.proposer.commitControlEntry(ctx, origin, &wire.CommandBatch{Replacement: &wire.MetaMember{Name: member.name, Address: replacement.Address}, MutationId: origin.GetID()})
	return err
}

// CheckAddress fails if the address of member is malformed or belongs to another one.
func (n *Node) CheckAddress(member Member) error {
	if size := len(member.Address); size == 0 || size > maxAddressBytes {
		return errcode.New(errcode.InvalidArgument, "the address has %d bytes, expected 1 to %d", size, maxAddressBytes)
	}
	if p := n.findMember(member.Name); p != nil && p.translateAddress(member.Address) != member.Address {
		return errcode.New(errcode.InvalidArgument, "address %s is the previous_address of %s in the configuration of %s; remove that first", member.Address, member.Name, n.self.name)
	}
	for _, other := range n.GetMembers() {
		if other.Name != member.Name && other.Address == member.Address {
			return errcode.New(errcode.Exists, "address %s belongs to metadata server %s", member.Address, other.Name)
		}
	}
	return nil
}

func (n *Node) isAnswering(ctx context.Context, member *peer) bool {
	if member == n.self {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(livenessTimeout, 2))
	defer cancel()
	return len(n.QueryMembers(ctx, func(name string) bool { return name == member.name })) > 0
}

func (n *Node) handleReplaceMember(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.MetaMember) (*wire.Empty, error) {
	return &wire.Empty{}, n.ReplaceMember(ctx, origin, Member{Name: request.Name, Address: request.Address})
}

func loadTopology(reader kv.Reader) *wire.Topology {
	return cmp.Or(wire.DecodeStored[wire.Topology](reader.Get([]byte(topologyKey))), &wire.Topology{})
}

// storeTopology reports whether next was derived from the stored topology, or from a later one that a recovery has
// lost, and so replaced it.
func storeTopology(tx kv.Writer, index uint64, next *wire.Topology) bool {
	if !advanceVersion(loadTopology(tx), index, next) {
		return false
	}
	tx.Set([]byte(topologyKey), wire.MustMarshal(next))
	return true
}

// advanceVersion gives next, which the entry at index has, its version, unless it was derived from one before current.
func advanceVersion(current *wire.Topology, index uint64, next *wire.Topology) bool {
	if next.Version < current.Version {
		return false
	}
	next.Version = max(index, next.Version+1)
	return true
}

func storeReplacement(tx kv.Writer, index uint64, replacement *wire.MetaMember) {
	next := loadTopology(tx)
	member := cmp.Or(topology.FindMember(next, replacement.Name), replacement)
	member.Address = replacement.Address
	next.Members = append(slices.DeleteFunc(next.Members, func(other *wire.MetaMember) bool { return other == member }), member)
	storeTopology(tx, index, next)
}

// adoptTopology ignores a topology that is old, malformed or of an independent recovery. It stops the node if stored
// shows that the current one was discarded. It may be called with a group locked.
func (n *Node) adoptTopology(stored *wire.Topology) {
	n.membership.mutex.Lock()
	defer n.membership.mutex.Unlock()
	switch view := n.getView(); {
	case stored.GetVersion() <= view.Version || topology.Validate(stored) != nil || !startsWithForks(stored, view.stored):
	case isDiscardedBy(view.stored, stored):
		n.fail(n.newDiscardedCommitsError(0, "among them a change of the metadata servers or their shards"))
	default:
		n.membership.view.Store(n.newView(stored, view.peers))
		n.membership.changed.notify()
	}
}

// isRecorded reports whether the server would, after a restart, either know view or count as empty.
func (n *Node) isRecorded(view *membershipView) bool {
	return n.membership.recordedVersion.Load() >= view.Version
}

// runMembershipWriter keeps the membership file current, and then lets the groups follow the topology. The file also
// states that the disk no longer counts as empty, so the first one waits until every replica has rejoined.
func (n *Node) runMembershipWriter() {
	for {
		view, isInitialized := n.getView(), n.membership.isInitialized.Load()
		if isInitialized && (!n.isRecorded(view) || n.membership.lacksChecksum) || !isInitialized && len(n.listRejoiningGroups(view)) == 0 {
			err := n.log.Sync()
			if err == nil {
				n.directoryLock <- struct{}{}
				err = writeMembershipFile(n.config.FS, n.config.Directory, n.membership.founders, view.stored)
				<-n.directoryLock
			}
			if err != nil {
				n.fail(fmt.Errorf("write the membership file: %w", err))
				return
			}
			n.membership.isInitialized.Store(true)
			n.membership.lacksChecksum = false
		}
		n.membership.recordedVersion.Store(view.Version)
		for index := range view.Groups {
			n.Group(uint32(index)).replica.topologyChanged.notify()
		}
		select {
		case <-n.membership.changed:
		case <-n.ctx.Done():
			return
		}
	}
}
