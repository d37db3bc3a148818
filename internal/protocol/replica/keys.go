package replica

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// keyTimeout bounds a put's wait for receipt keys, which includes the first handshakes. It allows for a congested
	// link, because direct copies would not reach a quorum sooner than the requests for the keys.
	keyTimeout = 10 * time.Second
	// lastKeyTimeout replaces it once a quorum of keys is known, unless those took over half as long.
	lastKeyTimeout = 200 * time.Millisecond
	// maxKeyRequestCount lets a put ask a server again whose dial began during an outage.
	maxKeyRequestCount = 2
	// keyRetryDelay outlasts the pool's backoff after a failed dial.
	keyRetryDelay = 300 * time.Millisecond
	// keyRequestTimeout is longer, because a late key still serves later puts.
	keyRequestTimeout = 15 * time.Second
)

// groupKeys has the receipt key of each current server of a location, or nil.
type groupKeys [replicaCount]*wire.ReceiptKey

type cachedKey struct {
	*wire.ReceiptKey
	arrivalTime time.Time
}

// getCachedKeys drops a key that is older than the connection to its server, which has probably restarted. A
// forwarder reports a stale key only if the refusal precedes its quorum.
func (c *Client) getCachedKeys(l location) (keys groupKeys, keyCount int) {
	var dialTimes [replicaCount]time.Time
	for index, server := range l.current {
		dialTimes[index] = c.getStatus(server.Address).DialTime
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, server := range l.current {
		if cached, ok := c.receiptKeys[server.Name]; ok && cached.arrivalTime.Before(dialTimes[index]) {
			delete(c.receiptKeys, server.Name)
		} else if ok {
			keys[index] = cached.ReceiptKey
			keyCount++
		}
	}
	return keys, keyCount
}

// loadKeys asks the healthy servers for the keys that are not cached. Only a put with expensive copies waits for
// them; any other goes directly to the servers whose keys it lacks.
func (c *Client) loadKeys(ctx context.Context, l location, blockCount uint32) groupKeys {
	keys, keyCount := c.getCachedKeys(l)
	if keyCount == replicaCount {
		return keys
	}
	pending, answered := map[string]bool{}, make(chan string, replicaCount)
	isExpensive := c.isCopyExpensive(blockCount)
	isLinkSuspect := isExpensive && c.countHealthyServers(l) < quorumSize
	var requestCounts [replicaCount]int
	requestMissingKeys := func() {
		keys, keyCount = c.getCachedKeys(l) // A connection that fails during the wait takes its key with it.
		for index, server := range l.current {
			if keys[index] == nil && !pending[server.Address] && requestCounts[index] < maxKeyRequestCount && (c.isHealthy(server) || isLinkSuspect && !server.Down) {
				pending[server.Address] = true
				if requestCounts[index]++; requestCounts[index] == 1 {
					c.fetchKey(server, answered)
				} else {
					time.AfterFunc(keyRetryDelay, func() { c.fetchKey(server, answered) })
				}
			}
		}
	}
	if requestMissingKeys(); !isExpensive {
		return keys
	}
	for startTime := time.Now(); len(pending) > 0; requestMissingKeys() {
		timeout := keyTimeout - time.Since(startTime)
		if keyCount >= quorumSize {
			timeout = min(timeout, max(lastKeyTimeout, 2*time.Since(startTime)))
		}
		select {
		case address := <-answered:
			delete(pending, address)
		case <-time.After(timeout):
			for address := range pending {
				c.markSlow(address)
			}
			return keys
		case <-ctx.Done():
			return keys
		}
	}
	return keys
}

func (c *Client) countHealthyServers(l location) (healthyCount int) {
	for _, server := range l.current {
		if c.isHealthy(server) {
			healthyCount++
		}
	}
	return healthyCount
}

// fetchKey sends the server's address to answered once its key is cached or the request has failed.
// Concurrent callers share one request.
func (c *Client) fetchKey(server *wire.StorageServer, answered chan<- string) {
	c.mutex.Lock()
	waiters, isCached := c.keyWaiters[server.Name], c.receiptKeys[server.Name].ReceiptKey != nil
	if isCached {
		answered <- server.Address
	} else {
		c.keyWaiters[server.Name] = append(waiters, answered)
	}
	c.mutex.Unlock()
	if isCached || len(waiters) > 0 {
		return
	}
	wire.GetReceiptKey.Start(c.pool, server.Address, &wire.ReceiptKeyRequest{}, keyRequestTimeout, func(key *wire.ReceiptKey, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil {
			c.receiptKeys[server.Name] = cachedKey{key, time.Now()}
		}
		for _, waiter := range c.keyWaiters[server.Name] {
			waiter <- server.Address
		}
		delete(c.keyWaiters, server.Name)
	})
}

func (c *Client) dropKey(server *wire.StorageServer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.receiptKeys, server.Name)
}

// dropStaleKey drops the key of a server that has restarted.
func (c *Client) dropStaleKey(server *wire.StorageServer, incarnation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receiptKeys[server.Name].GetIncarnation() != incarnation {
		delete(c.receiptKeys, server.Name)
	}
}
