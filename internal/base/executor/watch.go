package executor

import (
	"net"
	"slices"
)

// Events is a set of conditions of a descriptor.
type Events uint8

// The conditions. Ended comes with both others, once the peer has closed the connection or that has failed.
const (
	Readable Events = 1 << iota
	Writable
	Ended
)

type readyWatch struct {
	descriptor int
	events     Events
	callback   func(Events)
}

// WatchDescriptor makes callback run on the executor after each write to the eventfd descriptor, which needs no read. Several
// writes may share one callback. stop must precede the descriptor's close, and one callback may follow it. Only on Linux is the error
// not errors.ErrUnsupported.
func (e *Executor) WatchDescriptor(descriptor int, callback func()) (stop func(), err error) {
	return e.WatchEvents(descriptor, Readable, func(Events) { callback() })
}

// WatchEvents is WatchDescriptor for any descriptor. It is edge-triggered, and may report a condition that no longer holds.
func (e *Executor) WatchEvents(descriptor int, events Events, callback func(Events)) (stop func(), err error) {
	e.mutex.Lock()
	defer e.wakeAndUnlock() // It may sleep on its channel.
	if e.isClosed {
		return nil, net.ErrClosed
	}
	if e.poller == nil {
		if e.poller, err = newPoller(); err != nil {
			return nil, err
		}
	}
	if err := e.poller.add(descriptor, events); err != nil {
		return nil, err
	}
	e.watches[descriptor] = callback
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if delete(e.watches, descriptor); !e.isClosed {
			e.poller.remove(descriptor)
		}
	}, nil
}

// resolveWatchesLocked sets the callbacks of e.ready, and removes the descriptors that have none.
func (e *Executor) resolveWatchesLocked() {
	for index := range e.ready {
		e.ready[index].callback = e.watches[e.ready[index].descriptor]
	}
	e.ready = slices.DeleteFunc(e.ready, func(watch readyWatch) bool { return watch.callback == nil })
}
