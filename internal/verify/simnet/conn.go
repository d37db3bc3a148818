package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// conn is one end of a connection.
type conn struct {
	net           *Net
	remotePeer    rpc.Peer
	input, output *pipe
	// err is set once this end is closed or reset.
	err error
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
		var timer *time.Timer
		if c.net.isOpenLocked(c.input.link) {
			size, wait := c.input.read(c.net, destination)
			switch {
			case size > 0 || len(destination) == 0:
				return size, nil
			case wait > 0:
				timer = time.AfterFunc(wait, func() { c.net.wakeWaiters(c.input.changed) })
			case c.input.endErr != nil:
				return 0, c.input.endErr
			}
		}
		c.input.changed.Wait()
		if timer != nil {
			timer.Stop()
		}
	}
	return 0, c.err
}

// Write blocks while the receiver has windowSize unread bytes.
func (c *conn) Write(data []byte) (int, error) {
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	for c.err == nil && c.output.unreadBytes >= windowSize {
		c.output.changed.Wait()
	}
	if c.err == nil && !c.output.write(data, c.net.getFaultsLocked(c.output.link)) {
		c.resetLocked()
	}
	if c.err != nil {
		return 0, c.err
	}
	return len(data), nil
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
	c.output.changed.Broadcast()
	c.input.discard()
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
