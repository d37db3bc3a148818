package rpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/base/workers"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	handshakeTimeout = clientHandshakeTimeout / 2
	acceptRetryDelay = timing.Tick
)

// Server is the serving side. Register handlers before Serve: a call to a method without one fails
// with UnsupportedVersion.
type Server struct {
	logger       *slog.Logger
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	handlerTasks workers.Group
	handlers     atomic.Pointer[map[uint16]*handler]
	connCount    atomic.Int64
	accounts     *accountTable
	maxConnCount int64
	authorizer   Authorizer
	clusterID    atomic.Uint64
	conns        sync.Map // of *serverConn keys
	// isForwardingTarget is the argument of EnableForwarding, or nil.
	isForwardingTarget atomic.Pointer[func(address string) bool]
	// forwardedCount counts the requests of clients that proxies have delivered.
	forwardedCount atomic.Uint64
	// deliveredCalls has a *serverCall key for each unfinished request that a proxy has forwarded to this server.
	deliveredCalls sync.Map
	// onOtherCluster is the argument of ObserveOtherClusters, or nil.
	onOtherCluster func(Peer, uint64)

	// getExecutors starts the server's own executors at the first connection, unless NewServer got some.
	getExecutors  func() []*executor.Executor
	ownExecutors  []*executor.Executor
	selector      func(Peer) *executor.Executor
	rotationCount atomic.Uint32

	// mutex orders Serve against Close, and serializes the copy-on-write updates of handlers.
	mutex sync.Mutex
}

type handler struct {
	*descriptor
	newRequest func() Message
	schema     *schema
	dispatch   func(call *serverCall, request Message)
	counters   methodCounters
	// isBorrowing is set if dispatch releases serverCall.payloadBuffer.
	isBorrowing bool
	// defersReservation is set if dispatch reserves the memory of the response itself.
	defersReservation bool
}

// NewServer returns a Server without handlers. A nil logger discards. The caller closes executors after the Server. Without
// any, the Server has its own.
func NewServer(logger *slog.Logger, executors ...*executor.Executor) *Server {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{logger: logger, accounts: newAccountTable(), maxConnCount: getMaxConnCount(GetDescriptorLimit())}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.handlers.Store(&map[uint16]*handler{})
	s.getExecutors = sync.OnceValue(func() []*executor.Executor {
		if len(executors) > 0 {
			return executors
		}
		for range executor.GetDefaultCount() {
			s.ownExecutors = append(s.ownExecutors, executor.New())
		}
		return s.ownExecutors
	})
	return s
}

// SetExecutorSelector must precede Serve. selector runs concurrently, once per connection, and may return nil for the default: the first
// executor for a server's connection, and each in turn for a client's.
func (s *Server) SetExecutorSelector(selector func(Peer) *executor.Executor) { s.selector = selector }

func (s *Server) selectExecutor(peer Peer) *executor.Executor {
	if s.selector != nil {
		if selected := s.selector(peer); selected != nil {
			return selected
		}
	}
	executors := s.getExecutors()
	if peer.Role != RoleClient {
		return executors[0]
	}
	return executors[s.rotationCount.Add(1)%uint32(len(executors))]
}

func (s *Server) addHandler(h *handler) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handlers := maps.Clone(*s.handlers.Load())
	if existing := handlers[h.id]; existing != nil {
		panic(fmt.Sprintf("rpc: methods %s and %s are both registered under ID %d", existing.name, h.name, h.id))
	}
	h.schema = newSchema(h.newRequest())
	handlers[h.id] = h
	s.handlers.Store(&handlers)
}

// Serve accepts connections until Close, and then returns nil. It closes listener.
func (s *Server) Serve(listener Listener) error {
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		listener.Close()
		return nil
	}
	if _, isSimulated := listener.(interface{ UsesNoDescriptors() }); isSimulated {
		s.maxConnCount = maxServerConns
	}
	s.goroutines.Add(1)
	s.mutex.Unlock()
	defer s.goroutines.Done()
	defer listener.Close()
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()

	observed, _ := listener.(observedListener)
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.acceptConn(conn, observed.observer)
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Address(), err)
		default: // Such as a lack of file descriptors.
			s.logger.Warn("accept failed", "address", listener.Address(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close closes all listeners and connections, cancels the contexts of running handlers, and waits for
// those to return. Outstanding replies of inline handlers are discarded.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
	s.handlerTasks.Close()
	for _, e := range s.ownExecutors {
		e.Close()
	}
}

func (s *Server) acceptConn(conn Conn, observer Observer) {
	if s.connCount.Add(1) > s.maxConnCount {
		s.closeConn(conn, errcode.New(errcode.Overloaded, "server is at its limit of %d connections", s.maxConnCount))
		return
	}
	s.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
		defer cancel()
		peer, err := conn.Handshake(ctx)
		if err != nil {
			s.closeConn(conn, err)
			return
		}
		if request, ok := conn.(TunnelRequest); ok && request.GetTunnelTarget() != "" {
			s.closeConn(conn, s.serveTunnel(request, peer))
			return
		}
		s.goroutines.Add(1)
		serveConn(s, conn, peer, observer, func(cause error) {
			s.closeConn(conn, cause)
			s.goroutines.Done()
		})
	})
}

// closeConn logs refusals and protocol violations as warnings, and disconnections for debugging.
func (s *Server) closeConn(conn Conn, cause error) {
	conn.Close()
	s.connCount.Add(-1)
	level := slog.LevelDebug
	if _, isClassified := errors.AsType[errcode.Code](cause); isClassified {
		level = slog.LevelWarn
	}
	s.logger.Log(s.ctx, level, "connection closed", "remote", conn.RemoteAddr().String(), "cause", cause)
}
