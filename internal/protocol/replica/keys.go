package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// keyTimeout bounds a put's wait for receipt keys, which includes the first handshakes. It allows for a congested
	// link, because direct copies would not reach a quorum sooner than the requests for the keys.
	keyTimeout = timing.CallTimeout / 3
	// lastKeyTimeout replaces it once a quorum of keys is known, unless those took over half as long.
	lastKeyTimeout = 2 * timing.Tick
	// maxKeyRequestCount lets a put ask a server again whose dial began during an outage.
	maxKeyRequestCount = 2
	// keyRetryDelay outlasts the pool's backoff after a failed dial.
	keyRetryDelay = rpc.MaxRedialDelay + timing.Tick/2
	// keyRequestTimeout is longer, because a late key still serves later puts.
	keyRequestTimeout = timing.CallTimeout / 2
)

// keySlot is what a client knows of one server's receipt key.
type keySlot struct {
	// key is nil unless one is cached.
	receiptKey
	arrivalTime time.Time
	// fetch is nil unless a request is in flight.
	fetch *keyFetch
}

type receiptKey struct {
	key         *receipt.ExpandedKey
	incarnation uint64
	// serverRoundTrip is that of the wire.ReceiptKey.
	serverRoundTrip time.Duration
}

// groupKeys has the receipt key of each current server of a location. A missing one has a nil key.
type groupKeys [replicaCount]receiptKey

// getCachedKeys drops a key that is older than the connection to its server, which has probably restarted. A
// forwarder reports a stale key only if the refusal precedes its quorum.
func (c *Client) getCachedKeys(l location) (keys groupKeys, keyCount int) {
	var dialTimes [replicaCount]time.Time
	for index, server := range l.current {
		dialTimes[index] = server.endpoint.GetHealth().DialTime
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, server := range l.current {
		if slot := server.key; slot.arrivalTime.Before(dialTimes[index]) {
			slot.key = nil
		} else if slot.key != nil {
			keys[index] = slot.receiptKey
			keyCount++
		}
	}
	return keys, keyCount
}

// keyFetch is the request for one server's key, which concurrent puts share.
type keyFetch struct {
	hasEnded atomic.Bool
	// waiters is guarded by the Client's mutex.
	waiters []*hedge.Call
}

// keyWait is the state of a put that lacks keys.
type keyWait struct {
	// quorumTime is since when a quorum of keys is known, or zero.
	startTime, quorumTime time.Time
	// isBlocking is set if the put waits for the keys.
	isBlocking bool
	// isLinkSuspect is set if the client's own link is the likelier cause of unhealthy servers.
	isLinkSuspect bool
	requests      [replicaCount]keyRequest
}

type keyRequest struct {
	// fetch is nil unless a request is in flight, and dueTime is zero unless one is scheduled.
	fetch   *keyFetch
	dueTime time.Time
	count   int
}

func (r keyRequest) isPending() bool { return r.fetch != nil || !r.dueTime.IsZero() }

// loadKeys is a step of stageKeys. It asks the healthy servers for the keys that are not cached. Only a put with
// expensive copies waits for them; any other goes directly to the servers whose keys it lacks.
func (p *quorumPut) loadKeys() (_ groupKeys, isReady bool) {
	if p.keyWait == nil {
		if keys, keyCount := p.client.getCachedKeys(p.location); keyCount == replicaCount {
			return keys, true
		}
		isBlocking := p.isCopyExpensive()
		p.keyWait = &keyWait{startTime: p.Now, isBlocking: isBlocking, isLinkSuspect: isBlocking && p.countHealthyServers() < quorumSize}
	}
	w := p.keyWait
	keys, keyCount := p.requestMissingKeys()
	if !w.isBlocking || !slices.ContainsFunc(w.requests[:], keyRequest.isPending) {
		return keys, true
	}
	if keyCount < quorumSize { // A connection that fails during the wait takes its key with it.
		w.quorumTime = time.Time{}
	} else if w.quorumTime.IsZero() {
		w.quorumTime = p.Now
	}
	isLastKeyLate := keyCount >= quorumSize && p.HasElapsed(w.quorumTime, max(lastKeyTimeout, 2*w.quorumTime.Sub(w.startTime)))
	if !isLastKeyLate && !p.HasElapsed(w.startTime, keyTimeout) {
		return keys, false
	}
	for index, request := range w.requests {
		if request.isPending() {
			p.location.current[index].recordLateness()
		}
	}
	return keys, true
}

// requestMissingKeys returns the cached keys.
func (p *quorumPut) requestMissingKeys() (keys groupKeys, keyCount int) {
	w := p.keyWait
	for index, request := range w.requests { // This precedes getCachedKeys, so that a key that arrives in between is not taken for a failure.
		if request.fetch != nil && request.fetch.hasEnded.Load() {
			w.requests[index].fetch = nil
		}
	}
	keys, keyCount = p.client.getCachedKeys(p.location)
	for index, server := range p.location.current {
		request := &w.requests[index]
		if keys[index].key != nil {
			*request = keyRequest{count: request.count}
		} else if !request.isPending() && request.count < maxKeyRequestCount && (server.isHealthy(p.Now) || w.isLinkSuspect && !server.Down) {
			request.dueTime = p.Now.Add(time.Duration(request.count) * keyRetryDelay)
		}
		if !request.dueTime.IsZero() && p.IsDue(request.dueTime) {
			*request = keyRequest{fetch: p.fetchKey(server), count: request.count + 1}
		}
	}
	return keys, keyCount
}

func (p *quorumPut) countHealthyServers() (healthyCount int) {
	for _, server := range p.location.current {
		if server.isHealthy(p.Now) {
			healthyCount++
		}
	}
	return healthyCount
}

// fetchKey starts or joins the request for the key of server. Its end wakes the put, if that waits for it.
func (p *quorumPut) fetchKey(server *server) *keyFetch {
	c := p.client
	c.mutex.Lock()
	fetch, isInFlight := server.key.fetch, server.key.fetch != nil
	if !isInFlight {
		fetch = new(keyFetch)
		server.key.fetch = fetch
	}
	if p.keyWait.isBlocking {
		fetch.waiters = append(fetch.waiters, &p.Call)
	}
	c.mutex.Unlock()
	if !isInFlight {
		wire.GetReceiptKey.Start(c.pool, server.Address, &wire.ReceiptKeyRequest{}, keyRequestTimeout, func(key *wire.ReceiptKey, _ error) {
			for _, waiter := range c.endKeyFetch(server, key) {
				waiter.Wake()
			}
		})
	}
	return fetch
}

// endKeyFetch takes a nil key after a failure.
func (c *Client) endKeyFetch(server *server, key *wire.ReceiptKey) (waiters []*hedge.Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot := server.key
	if key != nil {
		slot.receiptKey = receiptKey{append(receipt.Key{}, key.Key...).Expand(), key.Incarnation, time.Duration(key.ServerRoundTrip)}
		slot.arrivalTime = time.Now()
	}
	fetch := slot.fetch
	slot.fetch = nil
	fetch.hasEnded.Store(true)
	return fetch.waiters
}

func (c *Client) dropKey(server *server) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server.key.key = nil
}

// dropStaleKey drops the key of a server that has restarted.
func (c *Client) dropStaleKey(server *server, incarnation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server.key.incarnation != incarnation {
		server.key.key = nil
	}
}
