package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// conn is one end of a connection.
type conn struct {
	net           *Net
	remotePeer    rpc.Peer
	input, output *pipe
	// err is set once this end is closed or reset.
	err error
	// arrivalTimer wakes the reader when the next bytes arrive. It may be nil.
	arrivalTimer *time.Timer
	// tunnel is nil unless this is a proxy's end of a tunnel.
	tunnel *tunnel
}

func (n *Net) newConnPairLocked(dialer, acceptor *host) (dialed, accepted *conn) {
	forward, backward := n.newPipeLocked(link{dialer.name, acceptor.name}), n.newPipeLocked(link{acceptor.name, dialer.name})
	dialed = &conn{net: n, remotePeer: acceptor.peer, input: backward, output: forward}
	accepted = &conn{net: n, remotePeer: dialer.peer, input: forward, output: backward}
	n.conns[dialed], n.conns[accepted] = struct{}{}, struct{}{}
	return dialed, accepted
}

func (c *conn) Handshake(context.Context) (rpc.Peer, error) { return c.remotePeer, nil }

func (c *conn) Read(destination []byte) (int, error) {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	for c.err == nil {
		if c.arrivalTimer != nil {
			c.arrivalTimer.Stop()
		}
		if c.net.isOpenLocked(c.input.link) {
			size, wait := c.input.read(c.net, destination)
			switch {
			case size > 0 || len(destination) == 0:
				return size, nil
			case wait > 0:
				c.arrivalTimer = time.AfterFunc(wait, c.handleArrival)
			case c.input.endErr != nil:
				return 0, c.input.endErr
			}
		}
		if c.input.isReaderWaiting = c.input.wakeReader != nil; c.input.isReaderWaiting {
			return 0, rpc.ErrWouldBlock
		}
		c.input.changed.Wait()
	}
	return 0, c.err
}

func (c *conn) handleArrival() {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	c.input.notifyChange()
}

// Attach implements rpc.AttachableConn.
func (c *conn) Attach(e *executor.Executor, onReadable func()) error {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	c.input.wakeReader = func() { e.Post(onReadable) }
	return nil
}

// Write blocks while the receiver has windowSize unread bytes.
func (c *conn) Write(data []byte) (int, error) {
	if err := c.Flush(); err != nil {
		return 0, err
	}
	if _, err := c.TryWrite(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// TryWrite implements rpc.NonblockingWriter.
func (c *conn) TryWrite(data []byte) (isComplete bool, err error) {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	if c.err == nil && !c.output.write(data, c.net.getFaultsLocked(c.output.link)) {
		c.resetLocked()
	}
	return c.output.unreadBytes < windowSize, c.err
}

// Flush implements rpc.NonblockingWriter.
func (c *conn) Flush() error {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	for c.err == nil && c.output.unreadBytes >= windowSize {
		c.output.changed.Wait()
	}
	return c.err
}

// Close lets the peer read what was written, and then io.EOF.
func (c *conn) Close() error {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	c.closeLocked(net.ErrClosed, io.EOF)
	return nil
}

// resetLocked fails both ends. Frames that have left this end still arrive, as they can in TCP.
func (c *conn) resetLocked() { c.closeLocked(syscall.ECONNRESET, syscall.ECONNRESET) }

func (c *conn) closeLocked(localErr, remoteErr error) {
	if c.err != nil {
		return
	}
	c.err, c.output.endErr = localErr, remoteErr
	c.output.notifyChange()
	c.input.discard()
	c.output.traffic[0].ConnectionCount--
	delete(c.net.conns, c)
}

func (c *conn) LocalAddr() net.Addr  { return hostAddress(c.output.link.from) }
func (c *conn) RemoteAddr() net.Addr { return hostAddress(c.output.link.to) }

// The rpc package sets no deadlines; it closes the connection instead.

func (c *conn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (c *conn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (c *conn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

type hostAddress string

func (a hostAddress) Network() string { return "simnet" }
func (a hostAddress) String() string  { return string(a) }
