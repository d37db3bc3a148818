package dav

import (
	"context"
	"slices"
	"strings"
	"sync"
)

// scope is a clean path, and everything below it if isRecursive is set.
type scope struct {
	root        string
	isRecursive bool
}

func (s scope) contains(name string) bool {
	rest, ok := strings.CutPrefix(name, s.root)
	return ok && (rest == "" || s.isRecursive && (s.root == "/" || rest[0] == '/'))
}

func (s scope) overlaps(other scope) bool { return s.contains(other.root) || other.contains(s.root) }

// mutationTable runs mutations of overlapping scopes one at a time.
type mutationTable struct {
	mutex   sync.Mutex
	running []*mutation
}

type mutation struct {
	scopes []scope
	done   chan struct{}
}

// waitUntilExclusive returns once no other mutation overlaps scopes. None starts until end is called.
func (t *mutationTable) waitUntilExclusive(ctx context.Context, scopes ...scope) (end func(), err error) {
	own := &mutation{scopes: scopes, done: make(chan struct{})}
	for conflict := t.tryAdd(own); conflict != nil; conflict = t.tryAdd(own) {
		select {
		case <-conflict.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.running = slices.DeleteFunc(t.running, func(other *mutation) bool { return other == own })
		close(own.done)
	}, nil
}

// tryAdd adds own, or else returns a mutation that overlaps it.
func (t *mutationTable) tryAdd(own *mutation) *mutation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, other := range t.running {
		for _, s := range own.scopes {
			if slices.ContainsFunc(other.scopes, s.overlaps) {
				return other
			}
		}
	}
	t.running = append(t.running, own)
	return nil
}
