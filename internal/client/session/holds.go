package session

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// FenceHoldUpdates precedes an UpdateHolds that releases holds or changes their retention. Once that has applied,
// no copy of an earlier request does.
func (c *Client) FenceHoldUpdates() { c.holdSequence.Add(1) }

// UpdateHolds sets the sequence of request, and sends it again if a later fence has overtaken it.
func (c *Client) UpdateHolds(ctx context.Context, shard uint32, request *wire.UpdateHoldsRequest) error {
	for minSequence := uint64(0); ; {
		sequence := c.holdSequence.Load()
		if sequence+1 < minSequence { // A clone of this process shares the session.
			c.holdSequence.CompareAndSwap(sequence, minSequence-1)
			continue
		}
		request.Sequence = sequence + 1
		response, err := Call(ctx, c, shard, wire.UpdateHolds, request)
		if minSequence = response.GetMinSequence(); minSequence == 0 {
			return err
		}
	}
}
