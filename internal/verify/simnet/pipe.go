package simnet

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// windowSize stands for the socket buffers of both ends.
	windowSize = 4 << 20
	// segmentSize is the unit in which a frame crosses a link with limited bandwidth.
	segmentSize              = 16 << 10
	packetSize               = 1448
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 3 * time.Second
	defaultReorderDelay      = 10 * time.Millisecond
)

// pipe is one direction of a connection. Net.mutex guards it.
type pipe struct {
	link link
	// traffic has the totals of the sender and of the receiver.
	traffic [2]*Traffic
	random  *rand.Rand
	changed *sync.Cond
	// wakeReader is nil unless the reader is attached. isReaderWaiting is set from its rpc.ErrWouldBlock until the next change.
	wakeReader      func()
	isReaderWaiting bool
	// incomplete is the start of a frame or preamble whose end has not been written.
	incomplete   []byte
	hasPreamble  bool
	hasLostFrame bool
	// frames is ordered by arrival time, except that a partly read frame stays first.
	frames      []*frame
	unreadBytes int
	// orderedTime is when the last frame that was not reordered has arrived completely.
	orderedTime time.Time
	// endErr is what the reader gets after the last frame, once the writer has closed.
	endErr    error
	discarded bool
}

type frame struct {
	data []byte
	// arrivalTime is when the first unread segment arrives. Each further one takes segmentTime.
	arrivalTime time.Time
	segmentTime time.Duration
	readSize    int
	// reservedSize is the prefix of data that has had its turn on the shared links.
	reservedSize int
}

func (n *Net) newPipeLocked(l link) *pipe {
	n.dialCounts[l]++
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%q %q %d", l.from, l.to, n.dialCounts[l])
	traffic := [2]*Traffic{n.getTrafficLocked(l.from), n.getTrafficLocked(l.to)}
	traffic[0].ConnectionCount++
	return &pipe{link: l, traffic: traffic, random: rand.New(rand.NewPCG(n.seed, hash.Sum64())), changed: sync.NewCond(&n.mutex)}
}

func (p *pipe) notifyChange() {
	if p.changed.Broadcast(); p.isReaderWaiting {
		p.isReaderWaiting = false
		p.wakeReader()
	}
}

// write splits data into frames and applies faults. It returns false to reset the connection.
func (p *pipe) write(data []byte, faults Faults) bool {
	if p.discarded {
		return true
	}
	defer p.notifyChange()
	stream := append(p.incomplete, data...) //nolint:gocritic // The rest of stream is assigned back below.
	if !p.hasPreamble && len(stream) >= rpc.PreambleSize {
		p.schedule(stream[:rpc.PreambleSize], faults, false)
		stream, p.hasPreamble = stream[rpc.PreambleSize:], true
	}
	for size := rpc.GetFrameSize(stream); size > 0; size = rpc.GetFrameSize(stream) {
		if p.countFrame(size); p.hasLostFrame || p.drawEvent(faults.ResetRate) {
			return false
		}
		if p.hasLostFrame = p.drawEvent(faults.LossRate); !p.hasLostFrame {
			p.schedule(stream[:size], faults, p.drawEvent(faults.ReorderRate))
		}
		if p.drawEvent(faults.DuplicationRate) {
			p.schedule(stream[:size], faults, true)
		}
		stream = stream[size:]
	}
	p.incomplete = nil
	if len(stream) > 0 {
		p.incomplete = stream
	}
	return true
}

func (p *pipe) drawEvent(rate float64) bool { return rate > 0 && p.random.Float64() < rate }

func (p *pipe) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(max(limit, 0)) + 1))
}

// drawRetransmissionDelay models TCP. Later packets reveal a loss within a round trip, but a frame's last packet waits for
// a timeout, which doubles with each loss.
func (p *pipe) drawRetransmissionDelay(size int, faults Faults) (delay time.Duration) {
	roundTrip := faults.MinDelay + faults.MaxDelay
	for lostCount := float64(size/packetSize) * faults.PacketLossRate; lostCount >= 1; lostCount *= faults.PacketLossRate {
		delay += roundTrip
	}
	for timeout := minRetransmissionTimeout + roundTrip; timeout < maxRetransmissionTimeout && p.drawEvent(faults.PacketLossRate); timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (p *pipe) schedule(data []byte, faults Faults, reorder bool) {
	f := &frame{data: data, arrivalTime: time.Now().Add(faults.MinDelay + p.drawDelay(faults.MaxDelay-faults.MinDelay))}
	f.arrivalTime = f.arrivalTime.Add(p.drawRetransmissionDelay(len(data), faults))
	if f.arrivalTime.Before(p.orderedTime) {
		f.arrivalTime = p.orderedTime
	}
	var transferTime time.Duration
	if faults.BytesPerSecond > 0 {
		f.segmentTime = segmentSize * time.Second / time.Duration(faults.BytesPerSecond)
		transferTime = time.Duration(len(data)) * time.Second / time.Duration(faults.BytesPerSecond)
	}
	if reorder {
		f.arrivalTime = f.arrivalTime.Add(p.drawDelay(cmp.Or(faults.ReorderDelay, defaultReorderDelay)))
	} else {
		p.orderedTime = f.arrivalTime.Add(transferTime)
	}
	index := len(p.frames)
	for index > 0 && p.frames[index-1].reservedSize == 0 && p.frames[index-1].arrivalTime.After(f.arrivalTime) {
		index--
	}
	p.frames = slices.Insert(p.frames, index, f)
	p.unreadBytes += len(data)
}

// read copies bytes that have arrived. If there are none, wait is the time until the next arrival, or
// 0 if nothing is in transit.
func (p *pipe) read(n *Net, destination []byte) (size int, wait time.Duration) {
	if len(p.frames) == 0 {
		return 0, 0
	}
	f := p.frames[0]
	if wait := time.Until(f.arrivalTime); wait > 0 {
		return 0, wait
	}
	segmentEnd := min(len(f.data), f.readSize-f.readSize%segmentSize+segmentSize)
	if f.reservedSize < segmentEnd {
		if endTime := p.reserveSegment(n, segmentEnd); time.Until(endTime) > 0 {
			f.arrivalTime = endTime
			return 0, max(time.Until(endTime), 1)
		}
	}
	size = copy(destination, f.data[f.readSize:segmentEnd])
	switch f.readSize += size; f.readSize {
	case len(f.data):
		p.frames[0] = nil
		p.frames = p.frames[1:]
	case segmentEnd:
		f.arrivalTime = f.arrivalTime.Add(f.segmentTime)
	}
	if p.unreadBytes >= windowSize {
		p.changed.Broadcast()
	}
	p.unreadBytes -= size
	return size, 0
}

// reserveSegment takes a turn on the shared links for the first frame up to segmentEnd, and for the small frames
// that wait behind it. It returns the end of that turn.
func (p *pipe) reserveSegment(n *Net, segmentEnd int) time.Time {
	size := segmentEnd - p.frames[0].reservedSize
	p.frames[0].reservedSize = segmentEnd
	if !n.isSharedLocked(p.link) {
		return time.Time{}
	}
	for _, next := range p.frames[1:] {
		if segmentEnd < len(p.frames[0].data) || size+len(next.data) > segmentSize || time.Until(next.arrivalTime) > 0 {
			break
		}
		size, next.reservedSize = size+len(next.data), len(next.data)
	}
	return n.reserveLinkLocked(p.link, size)
}

// removeDelays lets the frames in transit arrive now.
func (p *pipe) removeDelays() {
	p.orderedTime = time.Now()
	for _, f := range p.frames {
		f.arrivalTime, f.segmentTime = p.orderedTime, 0
	}
}

// discard drops all present and future frames, because the reader has closed.
func (p *pipe) discard() {
	p.frames, p.incomplete, p.unreadBytes, p.discarded = nil, nil, 0, true
	p.notifyChange()
}
