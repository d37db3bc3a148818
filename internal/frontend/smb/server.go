// Package smb serves a winfs.Share over SMB 3.1.1 ([MS-SMB2]). It translates requests, and has no file-system rule.
//
// connection.go reads frames, exchange.go runs the requests of one and answers them, and dispatch.go checks each
// request and calls its handler. Package message has the wire structures.
//
// # Invariants
//
//   - Every request of a session is signed, and uses its message IDs once (credits.go).
//   - The server grants no oplock, lease or durable handle, so a client caches no data.
//   - A request runs to its end even if it is cancelled or its connection ends, unless it waits for a lock or a change.
//   - Each handle is closed with its tree, session or connection.
package smb

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/winfs"
)

const (
	maxConnectionCount = 256
	// shutdownTimeout is how long requests and closes may wait for the cluster once Serve's context has ended.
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
	// ctx is that of every call of the share.
	ctx context.Context
	// lastID is that of the newest session or open.
	lastID atomic.Uint64
}

// Serve serves until ctx ends, and then closes listener and every handle.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	var connections errgroup.Group
	connections.SetLimit(maxConnectionCount)
	callContext, cancelCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCalls()
	s := &server{Options: options, ctx: callContext}
	_, _ = rand.Read(s.guid[:]) // It never fails.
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
		if timer.Stop(); ctx.Err() != nil {
			return nil
		}
		return err
	}
}
