package mount

import (
	"slices"
)

// dentry is a name that the kernel has for a node. It is immutable. Requests name only nodes, so the
// dentries are what tells the mount by which paths a caller can have reached one.
type dentry struct {
	parent, child *node
	name          string
	// changeIndex is that of the child when it had the name.
	changeIndex uint64
}

func (d *dentry) getKey() entryKey { return entryKey{d.parent.id, d.name} }

func (t *nodeTable) addDentry(d *dentry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.insertDentry(d)
}

func (t *nodeTable) removeName(key entryKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteDentry(t.dentries[key])
}

// detachRemovedDirectory follows the removal of d, which may be nil. The kernel marks a removed directory's inode S_DEAD
// permanently, so it needs a new node if it is restored from the trash.
func (t *nodeTable) detachRemovedDirectory(d *dentry) {
	if d != nil && d.child.lastSeen.Load().mode.IsDir() {
		t.detach(d.child)
	}
}

// moveDentry follows a rename, and returns the dentries that it made.
func (t *nodeTable) moveDentry(oldParent *node, oldName string, newParent *node, newName string, isExchange bool) (moved []*dentry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source, target := t.dentries[entryKey{oldParent.id, oldName}], t.dentries[entryKey{newParent.id, newName}]
	t.deleteDentry(source)
	t.deleteDentry(target)
	if source != nil {
		moved = append(moved, &dentry{newParent, source.child, newName, source.changeIndex})
	}
	if target != nil && isExchange {
		moved = append(moved, &dentry{oldParent, target.child, oldName, target.changeIndex})
	}
	for _, d := range moved {
		t.insertDentry(d)
	}
	return moved
}

// insertDentry replaces any dentry with the key of d. The caller holds t.mutex.
func (t *nodeTable) insertDentry(d *dentry) {
	t.deleteDentry(t.dentries[d.getKey()])
	t.dentries[d.getKey()] = d
	d.child.parentNodeID.Store(d.parent.nodeID)
	d.child.dentries = append(d.child.dentries, d)
}

// deleteDentry does nothing if d is nil or has been replaced. The caller holds t.mutex.
func (t *nodeTable) deleteDentry(d *dentry) {
	if d != nil && t.dentries[d.getKey()] == d {
		delete(t.dentries, d.getKey())
		index := slices.Index(d.child.dentries, d)
		d.child.dentries = slices.Delete(d.child.dentries, index, index+1)
	}
}

// findDentry returns nil if the kernel has no entry for key.
func (t *nodeTable) findDentry(key entryKey) *dentry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.dentries[key]
}

// mayRevalidate reports whether the kernel may still have a dentry for key. It keeps only the last name of a directory.
func (t *nodeTable) mayRevalidate(key entryKey) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	d := t.dentries[key]
	return d != nil && (!d.child.lastSeen.Load().mode.IsDir() || d == d.child.dentries[len(d.child.dentries)-1])
}

func (t *nodeTable) listDentries(n *node) []*dentry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(n.dentries)
}

// listPathDentries returns the dentries of nodes and of all their ancestors.
func (t *nodeTable) listPathDentries(nodes ...*node) (dentries []*dentry) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	// Stale dentries can form a cycle.
	isVisited := map[*node]bool{}
	for queue := slices.Clone(nodes); len(queue) > 0; queue = queue[1:] {
		if n := queue[0]; !isVisited[n] {
			isVisited[n] = true
			for _, d := range n.dentries {
				dentries, queue = append(dentries, d), append(queue, d.parent)
			}
		}
	}
	return dentries
}

// getDirectoryPath returns the path of a directory below the mountpoint. The kernel keeps only the last name of each directory.
func (t *nodeTable) getDirectoryPath(n *node) (path string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for isVisited := map[*node]bool{}; len(n.dentries) > 0 && !isVisited[n]; {
		newest := n.dentries[len(n.dentries)-1]
		isVisited[n] = true
		n, path = newest.parent, "/"+newest.name+path
	}
	return t.rootPath + path
}
