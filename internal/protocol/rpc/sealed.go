package rpc

// A client can pass a request to a metadata server through a storage server, which is not trusted. The request and
// its reply are sealed with XChaCha20-Poly1305, under a key that the client has fetched over its own connection:
//
//	nonce (24) | ciphertext | tag (16)
//
// The plaintext is a frame kind (1) and the payload of such a frame. A reply has the tag of its request as its associated data.
// So the storage server can only drop, delay or repeat a request, and return the reply to any of the copies.

import (
	"crypto/cipher"
	"crypto/rand"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const sealNonceSize = chacha20poly1305.NonceSizeX

var deliverSealedMethod = NewMethod[envelope, SealedMessage](0xfffa, "DeliverSealed", RoleMeta, RoleStorage)

// SealedMessage is a sealed request or reply.
type SealedMessage = rawMessage

// SealTag ends a SealedMessage.
type SealTag [chacha20poly1305.Overhead]byte

// SealedCall is what both ends know of one sealed request.
type SealedCall struct {
	aead cipher.AEAD
	// Tag is that of the request.
	Tag SealTag
}

// SealRequest returns the sealed request without its tag, which is in call.
func (m *Method[Request, Response]) SealRequest(key []byte, request *Request) (call SealedCall, sealed []byte, err error) {
	if call.aead, err = chacha20poly1305.NewX(key); err != nil {
		return call, nil, err
	}
	sealed = call.seal(kindRequest, any(request).(Message), nil)
	tagOffset := len(sealed) - len(call.Tag)
	call.Tag = SealTag(sealed[tagOffset:])
	return call, sealed[:tagOffset], nil
}

// OpenReply decrypts in place. It returns the server's response or error, or Unavailable if sealed is not a reply to call.
func (m *Method[Request, Response]) OpenReply(call *SealedCall, sealed []byte) (*Response, error) {
	switch kind, payload := call.open(sealed, call.Tag[:]); kind {
	case kindResponse:
		if response := new(Response); any(response).(Message).UnmarshalVTUnsafe(payload) == nil {
			return response, nil
		}
	case kindError:
		if remote := new(errorPayload); remote.UnmarshalVTUnsafe(payload) == nil {
			return nil, (*errcode.Error)(remote)
		}
	}
	return nil, errcode.New(errcode.Unavailable, "the %d bytes from the storage server are not a sealed %s reply", len(sealed), m.name)
}

// StartSealed is StartObserved for a request that the client origin has sealed.
func (m *Method[Request, Response]) StartSealed(pool *Pool, address string, origin Peer, request, reply *SealedMessage, timeout Timeout, observer CallObserver) {
	outer := envelope{methodID: m.id, role: origin.Role, isMember: origin.IsMember, name: origin.Name, request: request}
	deliverSealedMethod.StartObserved(pool, address, &outer, reply, timeout, observer)
}

// EnableSealedDelivery makes a metadata server accept sealed requests of one method, whose handler must accept late and repeated
// requests, and must not rely on their contexts. deriveKey returns the key that the server gives to a client.
func (m *Method[Request, Response]) EnableSealedDelivery(server *Server, deriveKey func(Peer) [chacha20poly1305.KeySize]byte) {
	deliverSealedMethod.register(server, false, func(call *serverCall, request Message) {
		inner, sealed := request.(*envelope), new(SealedCall)
		key, message := deriveKey(Peer{Role: inner.role, Name: inner.name, IsMember: inner.isMember}), inner.request.(*rawMessage)
		sealed.aead, _ = chacha20poly1305.NewX(key[:]) // It fails only for a key of another size.
		copy(sealed.Tag[:], (*message)[max(len(*message)-len(sealed.Tag), 0):])
		kind, payload := sealed.open(*message, nil)
		if kind != kindRequest || inner.methodID != m.id {
			call.reply(nil, errcode.New(errcode.PermissionDenied, "%.64q has not sealed this %s request for this incarnation of the server", inner.name, m.name))
			return
		}
		*message, call.sealed = payload, sealed
		call.deliverRequest(inner, RoleClient)
	})
}

func (c *SealedCall) seal(kind frameKind, message Message, associatedData []byte) []byte {
	size := sealNonceSize + 1 + message.SizeVT()
	sealed := make([]byte, size, size+len(c.Tag))
	nonce, plaintext := sealed[:sealNonceSize], sealed[sealNonceSize:]
	rand.Read(nonce)
	plaintext[0] = byte(kind)
	_, _ = message.MarshalToSizedBufferVT(plaintext[1:]) // No field can fail to encode.
	return c.aead.Seal(nonce, nonce, plaintext, associatedData)
}

// open decrypts in place. kind is 0 unless sealed is authentic.
func (c *SealedCall) open(sealed, associatedData []byte) (kind frameKind, payload []byte) {
	if len(sealed) < sealNonceSize {
		return 0, nil
	}
	ciphertext := sealed[sealNonceSize:]
	plaintext, err := c.aead.Open(ciphertext[:0], sealed[:sealNonceSize], ciphertext, associatedData)
	if err != nil || len(plaintext) == 0 {
		return 0, nil
	}
	return frameKind(plaintext[0]), plaintext[1:]
}

// sendSealedReply sends a handler's result as the response to a sealed request.
func (call *serverCall) sendSealedReply(response Message, err error) {
	kind := kindResponse
	if err != nil {
		kind, response = kindError, newErrorPayload(err)
	}
	if err := call.sendResponse(new(SealedMessage(call.sealed.seal(kind, response, call.sealed.Tag[:])))); err != nil {
		call.conn.sendError(call.header.callID, err)
	}
}
