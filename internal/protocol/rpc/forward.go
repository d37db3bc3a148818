package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// A caller that cannot reach a metadata server sends its request to another, the proxy, which passes it
// on with the identity that the caller proved. The proxy never decodes the request: the target applies
// the same limits and authorization as on the caller's own connection (journal/forwarding.md).
var (
	forwardMethod = NewMethod[envelope, rawMessage](0xfffe, "Forward", RoleMeta, RoleClient, RoleStorage, RoleMeta)
	deliverMethod = NewMethod[envelope, rawMessage](0xffff, "Deliver", RoleMeta, RoleMeta)
	// deliverMetaMethod is deliverMethod for a caller of RoleMeta.
	deliverMetaMethod = NewMethod[envelope, rawMessage](0xfffc, "DeliverMeta", RoleMeta, RoleMeta)
)

// AllowMetaForwarding lets a proxy make the call in the name of another metadata server. The handler must accept late
// and repeated requests. It is part of the declaration.
func (m *Method[Request, Response]) AllowMetaForwarding() *Method[Request, Response] {
	m.allowsMetaForwarding = true
	return m
}

// StartForwarded is like Start, but sends request by way of the metadata server at proxyAddress. If that
// server cannot forward it, the error is Unavailable or Overloaded.
func (m *Method[Request, Response]) StartForwarded(pool *Pool, proxyAddress, address string, request *Request, timeout Timeout, callback func(*Response, error)) {
	observer := &callbackObserver[Response]{callback: callback}
	m.StartForwardedObserved(pool, proxyAddress, address, request, &observer.response, timeout, observer)
}

// StartForwardedObserved is StartForwarded with a CallObserver, whose status events concern the proxy.
func (m *Method[Request, Response]) StartForwardedObserved(pool *Pool, proxyAddress, address string, request *Request, response *Response, timeout Timeout, observer CallObserver) {
	outer := &envelope{methodID: m.id, name: address, request: m.addPrefixes(any(request).(Message))}
	if size := outer.request.SizeVT(); size > maxForwardedSize || len(address) > maxEnvelopeNameSize {
		pool.reportFailure(observer, errcode.New(errcode.Unavailable, "%s request of %d bytes is too large to forward to %s", m.name, size, address))
		return
	}
	typed := Method[envelope, Response]{forwardMethod.descriptor}
	typed.StartObserved(pool, proxyAddress, outer, response, timeout, hopObserver{observer, pool, &m.descriptor})
}

type hopObserver struct {
	CallObserver
	pool   *Pool
	method *descriptor
}

// HandleResult allows for a proxy that has no cluster ID yet, since the target sees only the proxy's announcement.
func (o hopObserver) HandleResult(err error) {
	o.CallObserver.HandleResult(classifyHopError(o.pool.classifyMissingAnnouncement(o.method, err)))
}

// classifyHopError turns the errors that concern one hop, and not the request, into Unavailable.
func classifyHopError(err error) error {
	if errors.Is(err, ErrRefused) {
		return errcode.New(errcode.Unavailable, "forward request: %v", err)
	}
	return err
}

// EnableForwarding makes a metadata server a proxy of requests and tunnels for the addresses that isTarget accepts.
// pool must carry no other calls, because callers can fill its queues.
func (s *Server) EnableForwarding(pool *Pool, isTarget func(address string) bool) {
	s.isForwardingTarget.Store(&isTarget)
	forwardMethod.register(s, false, func(call *serverCall, request Message) {
		if outer := request.(*envelope); isTarget(outer.name) {
			call.forwardRequest(pool, outer)
		} else {
			call.reply(nil, errcode.New(errcode.Unavailable, "%q is not the address of a metadata server", outer.name))
		}
	})
}

// EnableDelivery makes a metadata server a target of proxies. checkProxy must refuse every server but the current ones of
// this cluster, because a proxy can call under any name.
func (s *Server) EnableDelivery(checkProxy func(Peer) error) {
	routeProbeMethod.register(s, false, func(call *serverCall, request Message) { call.reply(request, nil) })
	deliverMethod.register(s, false, func(call *serverCall, request Message) {
		if err := checkProxy(call.caller); err != nil {
			call.reply(nil, err)
		} else {
			call.deliverRequest(request.(*envelope), RoleClient, RoleStorage)
		}
	})
	deliverMetaMethod.register(s, false, func(call *serverCall, request Message) {
		inner := request.(*envelope)
		if err := checkProxy(call.caller); err != nil {
			call.reply(nil, err)
		} else if handler := (*s.handlers.Load())[inner.methodID]; handler == nil || !handler.allowsMetaForwarding {
			call.reply(nil, errcode.New(errcode.Unavailable, "method %d accepts no forwarded request of a metadata server", inner.methodID))
		} else {
			call.deliverRequest(inner, RoleMeta)
		}
	})
}

// GetForwardedCount returns how many requests of clients have reached this server through a proxy.
func (s *Server) GetForwardedCount() uint64 { return s.forwardedCount.Load() }

// forwardRequest runs on the proxy.
func (call *serverCall) forwardRequest(pool *Pool, outer *envelope) {
	address, caller, share := outer.name, call.caller, &call.account.forwardedCalls
	switch status := pool.GetServerStatus(address, RoleMeta); {
	case outer.methodID == forwardMethod.id:
		call.reply(nil, errcode.New(errcode.InvalidArgument, "a request is forwarded at most once"))
	case len(caller.Name) > maxEnvelopeNameSize:
		call.reply(nil, errcode.New(errcode.Unavailable, "requests of %s %q are not forwarded", caller.Role, caller.Name))
	case caller.Role == RoleMeta && call.conn.clusterID != 0 && call.conn.server.clusterID.Load() == 0: // The target could not compare the IDs.
		call.reply(nil, errcode.New(errcode.Unavailable, "the forwarding server has no cluster ID, expected %d", call.conn.clusterID))
	case status.Unresponsive && status.RoundTrip > 0: // It is connected but silent, so more copies could only add to an overload.
		call.reply(nil, errcode.New(errcode.Unavailable, "%s does not answer the forwarding server either", address))
	case !share.TryAdd(1, maxConnCalls):
		call.reply(nil, errcode.New(errcode.Overloaded, "%q has %d forwarded calls, which is its share of the limit of %d", caller.Name, share.Load(), maxConnCalls))
	default:
		timeout := time.Duration(call.header.timeoutMillis) * time.Millisecond
		if timeout == 0 || timeout > timing.MaxRequestLifetime {
			timeout = timing.MaxRequestLifetime
		}
		inner := &envelope{methodID: outer.methodID, role: caller.Role, isMember: caller.IsMember, name: caller.Name, request: outer.request}
		method := deliverMethod
		if caller.Role == RoleMeta {
			method = deliverMetaMethod
		}
		method.Start(pool, address, inner, timeout, func(response *rawMessage, err error) {
			share.Add(-1)
			call.reply(response, classifyHopError(err))
		})
	}
}

// deliverRequest runs on the target. It replaces the proxy's call by one of the original caller, with
// the same call ID.
func (call *serverCall) deliverRequest(inner *envelope, expectedRoles ...Role) {
	c, caller := call.conn, Peer{Role: inner.role, Name: inner.name, IsMember: inner.isMember}
	if !slices.Contains(expectedRoles, caller.Role) {
		call.reply(nil, errcode.New(errcode.PermissionDenied, "forwarded request has a caller of role %s, expected one of %v", caller.Role, expectedRoles))
		return
	}
	account, err := c.server.accounts.addConn(caller, c.server.maxConnCount)
	if err != nil {
		call.reply(nil, err)
		return
	}
	defer account.conns.Add(-1) // From then on, the request's memory keeps the account.
	call.finish()
	if caller.Role == RoleClient {
		c.server.forwardedCount.Add(1)
	}

	h, payload := call.header, *inner.request.(*rawMessage)
	h.methodID, h.payloadSize = inner.methodID, len(payload)
	if delivered := c.admitOrRefuse(h, caller, account); delivered != nil {
		delivered.ctx, delivered.cancel = context.WithCancel(c.ctx)
		c.server.deliveredCalls.Store(delivered, nil)
		delivered.dispatch(payload)
	}
}

const (
	envelopePrefixSize  = 6
	maxEnvelopeNameSize = 1024
	maxForwardedSize    = MaxMessageSize - envelopePrefixSize - maxEnvelopeNameSize
)

// envelope is the request of both forwarding methods:
//
//	method ID (2) | role (1) | is member (1) | name size (2) | name | request
//
// On the way to the proxy, name is the target's address, and role and isMember are ignored. On the way
// to the target, the three are the caller's identity.
type envelope struct {
	methodID uint16
	role     Role
	isMember bool
	name     string
	// request is a *rawMessage after decoding.
	request Message
}

func (e *envelope) SizeVT() int { return envelopePrefixSize + len(e.name) + e.request.SizeVT() }

func (e *envelope) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.BigEndian.PutUint16(buffer, e.methodID)
	buffer[2], buffer[3] = byte(e.role), 0
	if e.isMember {
		buffer[3] = 1
	}
	binary.BigEndian.PutUint16(buffer[4:], uint16(len(e.name)))
	offset := envelopePrefixSize + copy(buffer[envelopePrefixSize:], e.name)
	size, err := e.request.MarshalToSizedBufferVT(buffer[offset:])
	return offset + size, err
}

func (e *envelope) UnmarshalVTUnsafe(buffer []byte) error {
	if len(buffer) < envelopePrefixSize {
		return errcode.New(errcode.InvalidArgument, "envelope has %d bytes, expected at least %d", len(buffer), envelopePrefixSize)
	}
	nameSize, body := int(binary.BigEndian.Uint16(buffer[4:])), buffer[envelopePrefixSize:]
	if buffer[3] > 1 || nameSize > min(len(body), maxEnvelopeNameSize) {
		return errcode.New(errcode.InvalidArgument, "envelope has member flag %d and a name of %d bytes in %d", buffer[3], nameSize, len(body))
	}
	*e = envelope{
		methodID: binary.BigEndian.Uint16(buffer), role: Role(buffer[2]), isMember: buffer[3] == 1,
		name: string(body[:nameSize]), request: new(rawMessage(body[nameSize:])),
	}
	return nil
}

// rawMessage is a message that stays encoded.
type rawMessage []byte

func (m *rawMessage) SizeVT() int { return len(*m) }

func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *m), nil }

func (m *rawMessage) UnmarshalVTUnsafe(buffer []byte) error {
	*m = buffer
	return nil
}
