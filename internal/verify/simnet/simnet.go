// Package simnet is an in-memory rpc.Network with fault injection, for use inside or outside a
// testing/synctest bubble.
//
// A new Net has no faults and no delay. Faults apply to whole rpc frames, so they are harsher than
// TCP's: a frame can be duplicated or reordered on a connection that stays open. A frame that follows
// a lost one resets the connection, as under TLS. A partition
// holds frames, as TCP's retransmission does, and delivers them after healing if the receiver has not
// closed the connection. Each direction of a connection draws from its own generator, seeded by the
// Net's seed, the host names and the number of earlier connections between them.
package simnet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// Faults is applied to each frame. Rates are probabilities from 0 to 1.
type Faults struct {
	// MinDelay and MaxDelay bound the uniformly distributed one-way delay. It preserves order.
	MinDelay, MaxDelay time.Duration
	// LossRate selects frames that vanish. As in TLS, the next frame reveals the gap and ends the connection.
	LossRate        float64
	DuplicationRate float64
	// ReorderRate selects frames, and all duplicates are selected, to arrive up to ReorderDelay late
	// (10 ms if it is 0) without delaying later frames.
	ReorderRate  float64
	ReorderDelay time.Duration
	// PacketLossRate selects packets that TCP must send again. That delays their frame and those behind it.
	PacketLossRate float64
	// ResetRate selects frames at which the connection is reset.
	ResetRate float64
	// BytesPerSecond limits each direction of each connection. 0 means no limit.
	BytesPerSecond int64
	// SharedBytesPerSecond limits each direction of the host that SetHostFaults names. Its connections take turns.
	SharedBytesPerSecond int64
}

// link is a direction between two hosts.
type link struct{ from, to string }

// Net is a set of named hosts and the links between them. It is safe for concurrent use.
type Net struct {
	seed uint64

	// mutex guards all state of the Net and of its hosts, listeners and connections.
	mutex sync.Mutex
	// topologyChanged wakes dialers.
	topologyChanged *sync.Cond
	faults          Faults
	hostFaults      map[string]Faults
	linkFaults      map[link]Faults
	blocked         map[link]bool
	isolated        map[string]bool
	paused          map[string]bool
	hosts           map[string][]*host
	listeners       map[string]*listener
	// addressOwners outlives listeners, so that a dial to an unreachable host blocks instead of failing.
	addressOwners map[string]string
	conns         map[*conn]struct{}
	dialCounts    map[link]uint64
	traffic       map[string]*Traffic
	lastPort      int
	// busyUntil has the end of the last segment on each shared link, whose other host is "".
	busyUntil map[link]time.Time
}

// New returns a Net without hosts.
func New[Seed int | int64 | uint64](seed Seed) *Net {
	n := &Net{
		seed: uint64(seed), hostFaults: map[string]Faults{}, blocked: map[link]bool{}, isolated: map[string]bool{},
		paused: map[string]bool{}, hosts: map[string][]*host{}, listeners: map[string]*listener{},
		conns: map[*conn]struct{}{}, dialCounts: map[link]uint64{}, addressOwners: map[string]string{},
		busyUntil: map[link]time.Time{}, linkFaults: map[link]Faults{}, traffic: map[string]*Traffic{},
	}
	n.topologyChanged = sync.NewCond(&n.mutex)
	return n
}

// NewHost returns the network of a process with the identity peer on the host called name. It can
// listen on any unused address; the port 0 is replaced by a unique one. Call NewHost again with the
// same name to restart a crashed host.
func (n *Net) NewHost(name string, peer rpc.Peer) rpc.Network {
	h := &host{net: n, name: name, peer: peer}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hosts[name] = append(n.hosts[name], h)
	return h
}

// SetFaults sets the faults of all links, except those that SetHostFaults covers.
func (n *Net) SetFaults(faults Faults) { n.update(func() { n.faults = faults }) }

// SetHostFaults sets the faults of frames from and to a host; the sender's take precedence. The zero
// value restores those of SetFaults.
func (n *Net) SetHostFaults(name string, faults Faults) {
	n.update(func() {
		if n.hostFaults[name] = faults; faults == (Faults{}) {
			delete(n.hostFaults, name)
		}
	})
}

// SetLinkFaults sets the faults of both directions between two hosts, which take precedence over all others. The zero
// value removes them, and delivers the frames that they have delayed.
func (n *Net) SetLinkFaults(first, second string, faults Faults) {
	links := []link{{first, second}, {second, first}}
	n.update(func() {
		n.linkFaults[links[0]], n.linkFaults[links[1]] = faults, faults
		for c := range n.conns {
			if faults == (Faults{}) && slices.Contains(links, c.input.link) {
				c.input.removeDelays()
			}
		}
	})
}

// PartitionOneWay blocks what the hosts in senders send to those in receivers, until Heal.
func (n *Net) PartitionOneWay(senders, receivers []string) {
	n.update(func() {
		for _, from := range senders {
			for _, to := range receivers {
				n.blocked[link{from, to}] = true
			}
		}
	})
}

// Partition blocks both directions between two sets of hosts, until Heal.
func (n *Net) Partition(first, second []string) {
	n.PartitionOneWay(first, second)
	n.PartitionOneWay(second, first)
}

// Isolate partitions a host from all others, until Heal.
func (n *Net) Isolate(name string) { n.update(func() { n.isolated[name] = true }) }

// Heal ends all partitions. Faults and pauses remain.
func (n *Net) Heal() {
	n.update(func() {
		clear(n.blocked)
		clear(n.isolated)
	})
}

// Pause holds all traffic from and to a host, until Resume. Its goroutines keep running.
func (n *Net) Pause(name string) { n.update(func() { n.paused[name] = true }) }

// Resume ends a Pause.
func (n *Net) Resume(name string) { n.update(func() { delete(n.paused, name) }) }

// Crash resets a host's connections, closes its listeners and ends its pause. The networks that NewHost
// has returned for it fail from now on. Peers notice at once; Isolate the host first for a power loss.
func (n *Net) Crash(name string) {
	n.update(func() {
		for _, h := range n.hosts[name] {
			h.crashed = true
		}
		delete(n.hosts, name)
		delete(n.paused, name)
		for _, l := range maps.Clone(n.listeners) {
			if l.host.crashed {
				l.closeLocked()
			}
		}
		n.resetConnectionsLocked(name)
	})
}

// ResetConnections resets the open connections of a host.
func (n *Net) ResetConnections(name string) { n.update(func() { n.resetConnectionsLocked(name) }) }

func (n *Net) resetConnectionsLocked(name string) {
	for c := range n.conns {
		if c.output.link.from == name {
			c.resetLocked()
		}
	}
}

// update applies change and wakes everything that it may have unblocked.
func (n *Net) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.topologyChanged.Broadcast()
	for c := range n.conns {
		c.input.notifyChange()
	}
}

func (n *Net) isOpenLocked(l link) bool {
	if n.paused[l.from] || n.paused[l.to] {
		return false
	}
	return l.from == l.to || !n.blocked[l] && !n.isolated[l.from] && !n.isolated[l.to]
}

func (n *Net) isSharedLocked(l link) bool {
	return n.hostFaults[l.from].SharedBytesPerSecond > 0 || n.hostFaults[l.to].SharedBytesPerSecond > 0
}

// reserveLinkLocked returns when size more bytes will have crossed the shared links of both hosts.
func (n *Net) reserveLinkLocked(l link, size int) time.Time {
	now := time.Now()
	endTime := now
	for _, shared := range [...]link{{from: l.from}, {to: l.to}} {
		if rate := n.hostFaults[shared.from+shared.to].SharedBytesPerSecond; rate > 0 {
			n.busyUntil[shared] = now.Add(max(n.busyUntil[shared].Sub(now), 0) + time.Duration(size)*time.Second/time.Duration(rate))
			if n.busyUntil[shared].After(endTime) {
				endTime = n.busyUntil[shared]
			}
		}
	}
	return endTime
}

func (n *Net) getFaultsLocked(l link) Faults {
	if faults := n.linkFaults[l]; faults != (Faults{}) {
		return faults
	}
	for _, name := range [...]string{l.from, l.to} {
		if faults, ok := n.hostFaults[name]; ok {
			return faults
		}
	}
	return n.faults
}
