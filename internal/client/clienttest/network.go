package clienttest

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// CountingNetwork counts the open connections to one address.
type CountingNetwork struct {
	rpc.Network
	Address   string
	OpenCount atomic.Int64
}

type countedConn struct {
	rpc.Conn
	recordClose func()
}

// Dial implements rpc.Network.
func (n *CountingNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || address != n.Address {
		return conn, err
	}
	n.OpenCount.Add(1)
	return countedConn{conn, sync.OnceFunc(func() { n.OpenCount.Add(-1) })}, nil
}

func (c countedConn) Close() error {
	c.recordClose()
	return c.Conn.Close()
}
