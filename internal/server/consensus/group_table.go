package consensus

import (
	"cmp"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// groupTable has a Group for every group of the cluster, whether or not this server holds a replica of it.
type groupTable struct {
	// list is replaced with mutex held, and only grows.
	list atomic.Pointer[[]*Group]

	mutex failstop.Mutex
	// initializers are called for each new group.
	initializers []func(*Group)
}

func (n *Node) getGroups() []*Group {
	if list := n.groups.list.Load(); list != nil {
		return *list
	}
	return nil
}

// Group returns the group with the given index, which is below topology.MaxGroupCount. Where this server holds
// no replica, or has not yet learned of the group, proposals and reads fail with NotLeader.
func (n *Node) Group(index uint32) *Group {
	if groups := n.getGroups(); int(index) < len(groups) {
		return groups[index]
	}
	n.groups.mutex.Lock()
	defer n.groups.mutex.Unlock()
	groups := n.getGroups()
	for len(groups) <= int(index) {
		g := newGroup(n, uint32(len(groups)))
		for _, initialize := range n.groups.initializers {
			initialize(g)
		}
		groups = append(groups, g)
	}
	n.groups.list.Store(&groups)
	return groups[index]
}

// ForEachGroup calls initialize for each group in order, and later for each new one before Group returns it.
// initialize must not call Group for the group that it is given.
func (n *Node) ForEachGroup(initialize func(*Group)) {
	n.groups.mutex.Lock()
	defer n.groups.mutex.Unlock()
	n.groups.initializers = append(n.groups.initializers, initialize)
	for _, g := range n.getGroups() {
		initialize(g)
	}
}

// findGroup validates the group index of a peer's request.
func (n *Node) findGroup(index uint32) (*Group, error) {
	if count := len(n.GetTopology().Groups); uint64(index) >= uint64(count) {
		return nil, errcode.New(errcode.InvalidArgument, "group %d does not exist: the group count is %d", index, count)
	}
	return n.Group(index), nil
}

// openGroups follows the replay of the log. Each group can reveal a newer topology, with more groups. loss is set if
// the directory has lost synced data.
func (n *Node) openGroups() (loss, err error) {
	loss = n.checkLogSegments()
	for index := 0; index < max(len(n.getGroups()), len(n.GetTopology().Groups)); index++ { //nolint:intrange // The bound can grow.
		g := n.Group(uint32(index))
		if err := g.configurator.loadStoredConfiguration(); err != nil {
			return nil, err
		}
		loss = cmp.Or(loss, g.checkStoreAgainstLog())
		g.adoptStorePosition(g.store.Applied())
		g.configurator.findLastConfiguration()
	}
	n.ForEachGroup((*Group).restartRaft)
	for _, g := range n.getGroups() {
		g.replica.open()
	}
	return loss, nil
}

func (n *Node) stopGroups() { n.ForEachGroup((*Group).stop) }
