package smb

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

const (
	// maxPayloadSize limits one read, write or listing. maxFrameSize leaves room for the rest of a compound.
	maxPayloadSize = 1 << 20
	maxFrameSize   = maxPayloadSize + creditSize
	// maxAnonymousFrameSize and logonTimeout apply until a client has authenticated.
	maxAnonymousFrameSize = 2 * creditSize
	logonTimeout          = time.Minute
	maxCompoundLength     = 32
	// maxRunningCredits limits the requests in progress: beyond it, a client is left only one credit. Requests that it adds
	// with that one are refused from refusedCredits on, and a client that goes on to 3 * maxRunningCredits does not read that.
	maxRunningCredits = 4096
	refusedCredits    = 2 * maxRunningCredits
)

// errProtocolViolation ends a connection.
var errProtocolViolation = errors.New("protocol violation")

type connection struct {
	*server
	socket     net.Conn
	writeMutex sync.Mutex
	exchanges  sync.WaitGroup
	// hasAuthenticated is set once any session has been valid.
	hasAuthenticated atomic.Bool

	// These belong to the reading goroutine, which handles NEGOTIATE and SESSION_SETUP.
	isNegotiated     bool
	signingAlgorithm message.SigningAlgorithm
	preauthHash      message.PreauthHash

	// mutex guards these, and the trees and opens of the sessions.
	mutex    sync.Mutex
	credits  creditWindow
	sessions map[uint64]*session
	// loggedOff is the last session that has logged off. Its key signs the refusals of its late requests.
	loggedOff *session
	// running has the requests without a final response, by message ID.
	running        map[uint64]*request
	runningCredits int
	openCount      int
}

func newConnection(s *server, socket net.Conn) *connection {
	return &connection{server: s, socket: socket, credits: newCreditWindow(), sessions: map[uint64]*session{}, running: map[uint64]*request{}}
}

func (c *connection) serve(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { c.socket.Close() })()
	_ = c.socket.SetDeadline(time.Now().Add(logonTimeout)) // A failure shows in the first read.
	c.anonymous.Add(c, struct{}{})
	defer c.anonymous.Remove(c)
	waitContext, cancelWaits := context.WithCancel(c.lifetime)
	if err := c.readFrames(waitContext); errors.Is(err, errProtocolViolation) || errors.Is(err, ntstatus.InvalidParameter) {
		c.Logger.Warn("closing a connection that does not speak SMB 3.1.1", "address", c.socket.RemoteAddr())
	}
	c.socket.Close()
	cancelWaits()
	c.mutex.Lock()
	ids := slices.Collect(maps.Keys(c.sessions))
	c.mutex.Unlock()
	var trees []*tree
	for _, id := range ids {
		trees = append(trees, c.endSession(id)...)
	}
	c.exchanges.Wait()
	waitForTrees(trees...)
}

func (c *connection) readFrames(waitContext context.Context) error {
	reader := bufio.NewReaderSize(c.socket, 16<<10)
	for {
		limit := uint32(maxAnonymousFrameSize)
		if c.hasAuthenticated.Load() {
			limit = maxFrameSize
		}
		frame, err := message.ReadFrame(reader, limit)
		switch {
		case err != nil:
		case bytes.HasPrefix(frame, message.LegacyProtocolID[:]):
			err = c.answerLegacyNegotiate(frame)
		default:
			err = c.startExchange(waitContext, frame)
		}
		if err != nil {
			return err
		}
	}
}

// startExchange registers the requests of frame before the next frame is read, which may cancel them.
func (c *connection) startExchange(waitContext context.Context, frame []byte) error {
	messages, err := message.Split(frame, maxCompoundLength)
	if err != nil {
		return err
	}
	e, isSequential := &exchange{connection: c}, !c.hasAuthenticated.Load()
	for _, m := range messages {
		isHandshake := m.Command == message.Negotiate || m.Command == message.SessionSetup
		if m.Flags&message.FlagResponse != 0 || (m.Command == message.Negotiate) == c.isNegotiated || isHandshake && len(messages) > 1 {
			return errProtocolViolation
		}
		if m.Command == message.Cancel {
			c.cancelRequest(m)
			continue
		}
		r := &request{Message: m, exchange: e}
		r.waitContext, r.cancelWait = context.WithCancel(waitContext)
		if !c.addRequest(r) {
			return errProtocolViolation
		}
		e.requests, isSequential = append(e.requests, r), isSequential || isHandshake
	}
	if isSequential {
		e.run()
	} else {
		c.exchanges.Go(e.run)
	}
	return nil
}

func (c *connection) addRequest(r *request) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running[r.MessageID] = r
	c.runningCredits += r.getCharge()
	r.isOverLimit = c.runningCredits > refusedCredits
	return c.credits.consume(r.MessageID, r.CreditCharge) && c.runningCredits <= 3*maxRunningCredits
}

func (c *connection) removeRequest(r *request) {
	r.cancelWait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.running, r.MessageID)
}

// cancelRequest relies on the async ID of a request being its message ID. Samba's client does not sign a CANCEL.
func (c *connection) cancelRequest(cancel message.Message) {
	id := cancel.MessageID
	if cancel.Flags&message.FlagAsync != 0 {
		id = cancel.GetAsyncID()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s := c.sessions[cancel.SessionID]; cancel.Flags&message.FlagSigned != 0 && (s == nil || s.signer == nil || !s.signer.Verify(cancel)) {
		return
	}
	if r := c.running[id]; r != nil {
		r.cancelWait()
	}
}

// grantCredits returns the credits for a response, which ends the running requests' claim to finishedCredits.
func (c *connection) grantCredits(requested uint16, finishedCredits int) uint16 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCredits -= finishedCredits
	return c.credits.grant(requested, min(maxCredits, maxRunningCredits-c.runningCredits))
}

func (c *connection) writeFrame(messages ...[]byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	buffers := net.Buffers(message.BuildFrame(messages...))
	if _, err := buffers.WriteTo(c.socket); err != nil {
		c.socket.Close()
	}
}
