package session

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A connection is FIFO, so a renewal can wait behind relayed blocks for longer than its session lasts. It is then
// repeated on a connection of its own. Servers have few descriptors to spare, so a slow or silent server does not
// cause that connection, and the first renewal that does not need it closes it.

const (
	// A renewal may wait behind blocks for the session's timeout divided by these. On a local network, the likelier
	// cause is an overloaded server, which a handshake would load further.
	wanQueueTimeDivisor = 15
	lanQueueTimeDivisor = 3
)

// renewalConnection carries no blocks.
type renewalConnection struct {
	meta  *metaclient.Client
	close context.CancelFunc
}

// sendRenewal requires k.renewal.
func (k *sessionKeeper) sendRenewal(ctx context.Context, observed *session) (*wire.Session, error) {
	type result struct {
		reply *wire.Session
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startCall := func(ctx context.Context, meta *metaclient.Client) <-chan result {
		results := make(chan result, 1)
		go func() {
			reply, err := meta.RenewSession(ctx, observed.id, observed.renewalAddress)
			results <- result{reply, err}
		}()
		return results
	}
	maxQueueTime := observed.timeout / lanQueueTimeDivisor
	if k.client.meta.IsOnWAN() {
		maxQueueTime = observed.timeout / wanQueueTimeDivisor
	}
	// The timer is credited with the time that the call spends behind blocks.
	sharedContext, stopTimer := progress.WithTimeout(ctx, -1)
	defer stopTimer()
	delayed := progress.GetTimer(sharedContext).WatchDelay(maxQueueTime)
	sharedResults := startCall(sharedContext, k.client.meta)
	var dedicatedResults <-chan result
	for {
		select {
		case shared := <-sharedResults:
			if dedicatedResults == nil && k.connection != nil {
				k.connection.close()
				k.connection = nil
			}
			return shared.reply, shared.err
		case dedicated := <-dedicatedResults:
			if dedicated.err == nil || errors.Is(dedicated.err, errcode.SessionExpired) {
				return dedicated.reply, dedicated.err
			}
		case <-delayed:
			if k.connection == nil {
				k.connection = k.client.newRenewalConnection()
			}
			dedicatedResults = startCall(ctx, k.connection.meta)
		}
	}
}

// newRenewalConnection returns a connection that ends with the client at the latest.
func (c *Client) newRenewalConnection() *renewalConnection {
	pool := c.pool.Clone()
	lifetime, cancel := context.WithCancel(c.lifetime)
	if !c.StartTask(func(context.Context) {
		<-lifetime.Done()
		pool.Close()
	}) {
		pool.Close()
	}
	return &renewalConnection{meta: c.meta.Clone(pool), close: cancel}
}
