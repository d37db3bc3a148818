package metaclient

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Clone returns a Client that calls through pool, and starts with the servers and leaders that c knows.
func (c *Client) Clone(pool *rpc.Pool) *Client {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	clone := New(pool, c.addresses)
	clone.groupAddresses = c.groupAddresses
	for group, leader := range *c.leaders.Load() {
		if leader != nil {
			clone.setLeader(uint32(group), leader.GetAddress())
		}
	}
	return clone
}
