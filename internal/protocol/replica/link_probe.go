package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// linkProbeSize is two TLS records. A server reports progress once per record, so a forwarder that gets an
	// equal share of the link does so before a probe has arrived.
	linkProbeSize    = 32 << 10
	linkProbeTimeout = 5 * time.Second
	// silenceProbeCount is for how many times the duration of a probe a forwarder may be silent.
	silenceProbeCount = 8
)

var linkProbeRequest = &wire.ReceiptKeyRequest{Padding: make([]byte, linkProbeSize)}

// linkProbe measures the upload rate to the peers of a late forwarder. A request cannot be canceled once it is
// queued, so copies that merely share the client's slow link with the original would triple its duration.
// It is not safe for concurrent use.
type linkProbe struct {
	client        *Client
	peerAddresses []string
	fragmentSize  int
	// result is not nil while a probe is in flight.
	result chan time.Duration
	// duration is what the last probe took beyond a round trip. It is valid until the put has expiryAge.
	duration, expiryAge time.Duration
	hasFailed           atomic.Bool
}

// isCopyExpensive reports whether a needless copy of a fragment can cost more than a round trip that avoids it.
func (c *Client) isCopyExpensive(blockCount uint32) bool {
	return blockCount > linkProbeSize/format.BlockSize && c.meta.IsOnWAN()
}

// newLinkProbe returns nil if copies of the fragment are too cheap to justify a probe.
func (p *quorumPut) newLinkProbe(peerIndices []int) *linkProbe {
	if !p.client.isCopyExpensive(p.request.Range.BlockCount) {
		return nil
	}
	probe := &linkProbe{client: p.client, fragmentSize: len(p.request.SealedBlocks)}
	for _, index := range peerIndices {
		probe.peerAddresses = append(probe.peerAddresses, p.location.current[index].Address)
	}
	return probe
}

// shouldSendCopies reports whether the client's link fails to explain the age of a late put, or the silence of its
// forwarder. It starts a probe if it has no recent result, and reports false until that ends.
func (l *linkProbe) shouldSendCopies(age, silence time.Duration) bool {
	if l == nil {
		return true
	}
	if l.startProbe(age); l.result != nil {
		select {
		case l.duration = <-l.result:
			l.result, l.expiryAge = nil, max(2*age, maxForwarderUpload)
		default:
			return false
		}
	}
	copyDuration := l.duration * time.Duration(quorumSize*l.fragmentSize/linkProbeSize)
	if l.hasFailed.Load() && silence < 2*linkProbeTimeout { // Copies need both peers for a quorum, unless the group has moved.
		return false
	}
	return silence >= maxForwarderSilence+min(silenceProbeCount*l.duration, maxTransferPause+2*l.duration) ||
		age >= max(maxForwarderUpload, copyDuration)
}

// startProbe does nothing on a nil linkProbe, during a probe, or while the last result is valid.
func (l *linkProbe) startProbe(age time.Duration) {
	if l == nil || l.result != nil || age < l.expiryAge {
		return
	}
	c, sendTime, result := l.client, time.Now(), make(chan time.Duration, 1)
	l.result = result
	addresses := slices.DeleteFunc(slices.Clone(l.peerAddresses), func(address string) bool { return c.getStatus(address).Unresponsive })
	if len(addresses) == 0 {
		addresses = l.peerAddresses
	}
	// On a busy connection, the probe would wait behind another fragment.
	address := slices.MinFunc(addresses, func(a, b string) int { return c.getStatus(a).TransferTime.Compare(c.getStatus(b).TransferTime) })
	wire.GetReceiptKey.Start(c.pool, address, linkProbeRequest, linkProbeTimeout, func(_ *wire.ReceiptKey, err error) {
		l.hasFailed.Store(retry.IsTransient(err)) // An earlier release refuses the padding, but only once it has arrived.
		result <- max(time.Since(sendTime)-c.meta.GetShortestRoundTrip(), 0)
	})
}
