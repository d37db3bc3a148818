package consensus

import (
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// chunkBytes is the size of a stream's requests. It is small because heartbeats share the connection.
	chunkBytes   = 256 << 10
	chunkTimeout = timing.CallTimeout
	// maxPendingChunks bounds the unanswered chunks of all streams to one peer, beyond one per stream.
	maxPendingChunks = 64
	// maxQueueingDelay is how much later than its fastest chunk a stream's chunks may be answered before it
	// shrinks its window. Heartbeats wait in the same queue, so it is well below the election timeout.
	maxQueueingDelay = heartbeatTicks * tickInterval
)

// chunkStream sends requests to a peer in order, with as many in flight as the network and the peer
// take without queueing. It is not safe for concurrent use, and may be abandoned at any time.
type chunkStream[Request, Response any] struct {
	node    *Node
	to      *peer
	method  *rpc.Method[Request, Response]
	results chan chunkResult[Response]

	pendingCount, windowSize int
	minLatency               time.Duration
	lastResponse             *Response
}

type chunkResult[Response any] struct {
	response *Response
	latency  time.Duration
	err      error
}

func newChunkStream[Request, Response any](n *Node, to *peer, method *rpc.Method[Request, Response]) *chunkStream[Request, Response] {
	return &chunkStream[Request, Response]{
		node: n, to: to, method: method, results: make(chan chunkResult[Response], maxPendingChunks), windowSize: 1, minLatency: chunkTimeout,
	}
}

// sendChunk waits for room in the window, and has encoded request on return. An error is that of an earlier chunk.
func (s *chunkStream[Request, Response]) sendChunk(request *Request) error {
	for s.pendingCount >= s.windowSize || s.pendingCount > 0 && s.to.pendingChunkCount.Load() >= maxPendingChunks {
		if err := s.awaitResponse(); err != nil {
			return err
		}
	}
	s.pendingCount++
	s.to.pendingChunkCount.Add(1)
	start := time.Now()
	s.method.Start(s.node.config.Pool, s.to.getAddress(), request, chunkTimeout, func(response *Response, err error) {
		s.to.pendingChunkCount.Add(-1)
		s.results <- chunkResult[Response]{response, time.Since(start), err}
	})
	return nil
}

func (s *chunkStream[Request, Response]) awaitResponse() error {
	select {
	case result := <-s.results:
		s.pendingCount--
		s.lastResponse, s.minLatency = result.response, min(s.minLatency, result.latency)
		if result.latency <= s.minLatency+maxQueueingDelay {
			s.windowSize = min(s.windowSize+1, maxPendingChunks)
		} else {
			s.windowSize = max(s.windowSize-1, 1)
		}
		return result.err
	case <-s.node.ctx.Done():
		return s.node.newStoppedError()
	}
}

func (s *chunkStream[Request, Response]) awaitAllResponses() error {
	for s.pendingCount > 0 {
		if err := s.awaitResponse(); err != nil {
			return err
		}
	}
	return nil
}
