package metaclient

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RenewSession renews at assignedAddress, which is the last wire.Session.RenewalAddress. While that server is unresponsive,
// any other does it. Without an address, the leader does.
func (c *Client) RenewSession(ctx context.Context, id uint64, assignedAddress string) (session *wire.Session, err error) {
	request, address := &wire.SessionRequest{Id: id, MayBeBatched: assignedAddress != ""}, assignedAddress
	if assignedAddress == "" {
		session, err = Call(ctx, c, format.ClusterGroup, wire.RenewSession, request)
		address = c.getLeader(format.ClusterGroup)
	} else {
		if !c.isUsable(address) {
			address = c.SelectReplica()
		}
		session, address, err = route(ctx, c, format.ClusterGroup, c.newEndpoint(address), wire.RenewSession, request)
	}
	if err == nil {
		c.home.Store(&address)
	}
	return session, err
}

// isUsable reports whether address is that of a known server which is not unresponsive.
func (c *Client) isUsable(address string) bool {
	return slices.Contains(c.GetAddresses(), address) && !c.getStatus(address).Unresponsive
}
