package chaos

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The proxy holds at most proxyQueueLength chunks in each direction of a connection.
	proxyChunkSize   = 16 << 10
	proxyQueueLength = 16
	// proxyPollInterval is how often a blocked chunk checks whether its fault has ended.
	proxyPollInterval = 20 * time.Millisecond
)

// endpoint is a process at one end of a link. serverID is empty for a client.
type endpoint struct {
	serverID  string
	processID int
}

// linkFault affects the bytes from source to destination, on connections that either has dialed.
type linkFault struct {
	source, destination endpoint
	// isBlocked holds the bytes until the fault ends, as TCP does with dropped packets. isReset closes their connection.
	isBlocked, isReset bool
	delay              time.Duration
	// bytesPerSecond limits each connection, unless it is 0.
	bytesPerSecond int64
	// chunkCount is the number of chunks that the fault has affected.
	chunkCount atomic.Int64
}

// proxy forwards the TCP connections to all servers, and applies link faults to them.
type proxy struct {
	mutex  sync.Mutex
	faults []*linkFault
}

// addFault returns a function that ends fault.
func (p *proxy) addFault(fault *linkFault) (end func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults = append(slices.Clone(p.faults), fault)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.faults = slices.DeleteFunc(slices.Clone(p.faults), func(other *linkFault) bool { return other == fault })
	}
}

func (p *proxy) getFaults() []*linkFault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.faults
}

// serveListener forwards the connections of listener to the server at serverAddress, until ctx ends.
func (p *proxy) serveListener(ctx context.Context, listener net.Listener, serverID, serverAddress string) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		dialer, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			go p.serveConnection(ctx, dialer, serverID, serverAddress)
		}
	}
}

// proxyConnection is one forwarded connection.
type proxyConnection struct {
	*proxy
	serverID string
	// dialerInode identifies the socket of the process that has dialed.
	dialerInode uint32
	// isDialer caches ownsSocket by process ID.
	isDialer sync.Map
}

func (p *proxy) serveConnection(ctx context.Context, dialer net.Conn, serverID, serverAddress string) {
	defer dialer.Close()
	inode, err := getPeerSocketInode(dialer)
	if err != nil {
		return // The dialer has closed the connection. checkLinkFaults has excluded other causes.
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &proxyConnection{proxy: p, serverID: serverID, dialerInode: inode}
	go func() { defer cancel(); c.forwardBytes(ctx, server, dialer, true) }()
	go func() { defer cancel(); c.forwardBytes(ctx, dialer, server, false) }()
	<-ctx.Done()
}

// findFault returns the fault of one direction, or nil.
func (c *proxyConnection) findFault(isToServer bool) *linkFault {
	for _, fault := range c.getFaults() {
		server, dialer := fault.source, fault.destination
		if isToServer {
			server, dialer = dialer, server
		}
		if server.serverID != c.serverID {
			continue
		}
		isDialer, isCached := c.isDialer.Load(dialer.processID)
		if !isCached {
			isDialer = ownsSocket(dialer.processID, c.dialerInode)
			c.isDialer.Store(dialer.processID, isDialer)
		}
		if isDialer.(bool) {
			return fault
		}
	}
	return nil
}

type proxyChunk struct {
	// data is empty at the end of the stream, which faults delay too.
	data        []byte
	arrivalTime time.Time
}

func readChunks(ctx context.Context, source net.Conn, chunks chan<- proxyChunk) {
	buffer := make([]byte, proxyChunkSize)
	for byteCount := 1; byteCount > 0; {
		byteCount, _ = source.Read(buffer)
		select {
		case chunks <- proxyChunk{slices.Clone(buffer[:byteCount]), time.Now()}:
		case <-ctx.Done():
			return
		}
	}
}

// forwardBytes returns when the connection is to be closed.
func (c *proxyConnection) forwardBytes(ctx context.Context, destination, source net.Conn, isToServer bool) {
	chunks := make(chan proxyChunk, proxyQueueLength)
	go readChunks(ctx, source, chunks)
	for {
		select {
		case chunk := <-chunks:
			if !c.applyFault(ctx, chunk, isToServer) || len(chunk.data) == 0 {
				return
			}
			if _, err := destination.Write(chunk.data); err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// applyFault waits until chunk is due, and reports whether it may pass.
func (c *proxyConnection) applyFault(ctx context.Context, chunk proxyChunk, isToServer bool) bool {
	fault := c.findFault(isToServer)
	if fault == nil {
		return true
	}
	fault.chunkCount.Add(1)
	for fault.isBlocked && c.findFault(isToServer) == fault {
		if sleep(ctx, proxyPollInterval) != nil {
			return false
		}
	}
	duration := max(0, time.Until(chunk.arrivalTime.Add(fault.delay)))
	if fault.bytesPerSecond > 0 {
		duration += time.Duration(len(chunk.data)) * time.Second / time.Duration(fault.bytesPerSecond)
	}
	return !fault.isReset && sleep(ctx, duration) == nil
}
