// Package smb serves a winfs.Share over SMB 3.1.1 ([MS-SMB2]). It translates requests, and has no file-system rule.
//
// connection.go reads frames, exchange.go runs the requests of one and answers them, and dispatch.go checks each
// request and calls its handler. Package message has the wire structures.
//
// # Invariants
//
//   - Every request of a session is signed, and uses its message IDs once (credits.go).
//   - The server grants no oplock, lease or durable handle, so a client caches no data.
//   - CANCEL ends only a wait for a lock or a change.
//   - Each request and handle ends with its tree, session or connection, and before any later open (disconnect.go).
package smb

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/winfs"
)

const (
	maxConnectionCount = 256
	// maxAnonymousCount limits the connections that have not authenticated. A further one ends the oldest.
	maxAnonymousCount = 64
	// shutdownTimeout is how long closes may wait for the cluster once Serve's context has ended.
	shutdownTimeout = 5 * time.Second
)

// Authenticator is a GSS mechanism, such as ntlm.Credential.
type Authenticator interface {
	// ListMechanisms returns the SPNEGO token that announces it.
	ListMechanisms() []byte
	// StartAuthentication returns the function that takes each token of one client, until it returns a key or an error.
	StartAuthentication() func(token []byte) (response, sessionKey []byte, err error)
}

// Options configure Serve. All are required.
type Options struct {
	Share         *winfs.Share
	ShareName     string
	Authenticator Authenticator
	Logger        *slog.Logger
}

type server struct {
	Options
	guid [16]byte
	// lifetime is the context of the calls that release a handle's state, which outlast its tree.
	lifetime context.Context
	// lastID is that of the newest session or open.
	lastID atomic.Uint64
	// sessionOwners has the *connection of each session ID.
	sessionOwners sync.Map
	// anonymous has the connections that have not authenticated.
	anonymous *lru.Cache[*connection, struct{}]
	// endingTrees has each *tree that is disconnected and has not ended. endings waits for them.
	endingTrees sync.Map
	endings     sync.WaitGroup
}

// Serve serves until ctx ends, and then closes listener and every handle.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	var connections errgroup.Group
	connections.SetLimit(maxConnectionCount)
	callContext, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCalls()
	s := &server{Options: options, lifetime: callContext}
	s.anonymous, _ = lru.NewWithEvict(maxAnonymousCount, func(c *connection, _ struct{}) { // It fails only for a size below 1.
		if !c.hasAuthenticated.Load() {
			c.socket.Close()
		}
	})
	_, _ = rand.Read(s.guid[:]) // It never fails.
	// A client can name a session of an earlier process as its previous one.
	s.lastID.Store(binary.LittleEndian.Uint64(s.guid[:]) >> 2)
	serveContext, stop := context.WithCancel(ctx)
	context.AfterFunc(serveContext, func() { listener.Close() })
	for {
		socket, err := listener.Accept()
		if err == nil {
			if !connections.TryGo(func() error { newConnection(s, socket).serve(serveContext); return nil }) {
				socket.Close()
			}
			continue
		}
		stop()
		timer := time.AfterFunc(shutdownTimeout, cancelCalls)
		_ = connections.Wait()
		s.endings.Wait()
		if timer.Stop(); ctx.Err() != nil {
			return nil
		}
		return err
	}
}
