package admission

import (
	"container/list"
	"time"
)

// flow is a node of the tree of waiting work. Only the root can be empty.
type flow struct {
	parent *flow
	key    any
	// position is the flow's element in parent.turns.
	position *list.Element
	children map[any]*flow
	// turns has the children in round-robin order, or the waiters of a leaf in arrival order.
	turns list.List
	// waitingCost is that of all waiters in the flow.
	waitingCost int64
}

type waiter struct {
	leaf        *flow
	position    *list.Element
	cost        int64
	arrivalTime time.Time
	admitted    chan Permit
}

func (f *flow) isEmpty() bool { return f.turns.Len() == 0 }

// getLeaf creates the flows on the path of keys that do not exist. The caller must add a waiter to an empty leaf.
func (f *flow) getLeaf(keys []any) *flow {
	for _, key := range keys {
		if f.children == nil {
			f.children = map[any]*flow{}
		}
		if f.children[key] == nil {
			child := &flow{parent: f, key: key}
			f.children[key], child.position = child, f.turns.PushBack(child)
		}
		f = f.children[key]
	}
	return f
}

// getFirstWaiter returns nil for an empty leaf.
func (f *flow) getFirstWaiter() *waiter {
	if f.isEmpty() {
		return nil
	}
	return f.turns.Front().Value.(*waiter)
}

func (f *flow) addWaiter(cost int64) *waiter {
	w := &waiter{leaf: f, cost: cost, arrivalTime: time.Now(), admitted: make(chan Permit, 1)}
	w.position = f.turns.PushBack(w)
	f.addCost(cost)
	return w
}

func (f *flow) addCost(cost int64) {
	for ; f != nil; f = f.parent {
		f.waitingCost += cost
	}
}

// takeNextWaiter removes a waiter from a flow that is not empty.
func (f *flow) takeNextWaiter() *waiter {
	for f.children != nil {
		child := f.turns.Front().Value.(*flow)
		f.turns.MoveToBack(child.position)
		f = child
	}
	w := f.getFirstWaiter()
	w.remove()
	return w
}

func (w *waiter) remove() {
	w.leaf.turns.Remove(w.position)
	w.leaf.addCost(-w.cost)
	for f := w.leaf; f.parent != nil && f.isEmpty(); f = f.parent {
		f.parent.turns.Remove(f.position)
		delete(f.parent.children, f.key)
	}
}
