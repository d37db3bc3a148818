package client

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// distantRoundTrip is the round-trip time from which a saved round trip outweighs the relay's load.
	distantRoundTrip = 5 * time.Millisecond
	// relayPauseDuration is how long a client goes to the storage servers itself after the relay declined.
	relayPauseDuration = 5 * time.Second
)

// relayPolicy decides whether small transfers go through the metadata servers' relay.
type relayPolicy struct {
	// declined is set when the relay is over its budget, and failed when it could not store a commit.
	declined, failed relayPause
}

type relayPause struct{ end atomic.Pointer[time.Time] }

func (p *relayPause) start() { p.end.Store(new(time.Now().Add(relayPauseDuration))) }

func (p *relayPause) isActive() bool {
	end := p.end.Load()
	return end != nil && time.Now().Before(*end)
}

// getRelayMode returns how to ask for a transfer of blockCount blocks.
func (c *Client) getRelayMode(blockCount uint64) wire.RelayMode {
	if c.relay.declined.isActive() {
		return wire.RelayMode_RELAY_NONE
	}
	return c.getBatchRelayMode(blockCount)
}

// getBatchRelayMode is getRelayMode for a transfer that other clients may be waiting for. The relay
// serves it beyond its budget.
func (c *Client) getBatchRelayMode(blockCount uint64) wire.RelayMode {
	switch {
	case blockCount == 0 || blockCount > format.MaxRelayBlocks || c.relay.failed.isActive():
		return wire.RelayMode_RELAY_NONE
	case c.meta.GetShortestRoundTrip() >= distantRoundTrip:
		return wire.RelayMode_RELAY_DISTANT
	}
	return wire.RelayMode_RELAY_NEARBY
}

// requestBlocks asks for the blocks of a lookup's ranges to come with its reply, unless they are cached.
// That loads a metadata server to save a round trip, so only a distant client does it.
func (f *file) requestBlocks(request *wire.LookupRequest) {
	client, ranges := f.volume.client, request.Ranges
	if client.meta.GetShortestRoundTrip() < distantRoundTrip {
		return
	}
	if state := f.lastState.Load(); state != nil && len(ranges) == 1 && ranges[0].BlockCount > maxCachedBlocks && ranges[0].FirstBlock < state.BlockCount {
		// Programs read small files into large buffers.
		first := ranges[0].FirstBlock
		ranges = []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(min(uint64(ranges[0].BlockCount), state.BlockCount-first))}}
	}
	var blockCount uint64
	for _, blocks := range ranges {
		blockCount += uint64(blocks.BlockCount)
	}
	if blockCount == 0 || blockCount > maxCachedBlocks {
		return
	}
	request.Relay = wire.RelayMode_RELAY_DISTANT
	for _, blocks := range ranges {
		for index := range uint64(blocks.BlockCount) {
			if found, ok := client.blocks.peekBlock(f.getBlockKey(blocks.FirstBlock + index)); ok {
				request.Cached = append(request.Cached, &wire.BlockVersion{BlockIndex: blocks.FirstBlock + index, WriteId: found.writeID[:]})
			}
		}
	}
}

// cacheRelayedBlocks decrypts the blocks that came with a map into the cache. One that fails
// authentication is dropped, so it is read from the replicas, which finds and reports the bad copy.
func (f *file) cacheRelayedBlocks(current *blockMap, reply *wire.LookupResponse) {
	client, keys := f.volume.client, f.getKeys()
	for _, sealed := range reply.Blocks {
		version := current.getVersion(sealed.BlockIndex)
		opened := block{writeID: version.writeID, plaintext: newPlaintext()}
		if version.openBlock(keys, opened.plaintext, sealed.Data, sealed.BlockIndex) == nil {
			client.blocks.setBlock(f.getBlockKey(sealed.BlockIndex), opened)
		}
	}
}
