package smb

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

const saltSize = 32

// encodeNegotiateResponse takes contexts that start at a multiple of 8 bytes.
func (c *connection) encodeNegotiateResponse(dialect, contextCount uint16, contexts []byte) []byte {
	token := c.Authenticator.ListMechanisms()
	fixed := message.NegotiateResponse{
		StructureSize: 65, SecurityMode: message.SigningEnabled | message.SigningRequired, DialectRevision: dialect,
		ServerGUID: c.guid, Capabilities: message.CapabilityLargeMTU, SystemTime: message.NewFileTime(time.Now()),
		MaxTransactSize: maxPayloadSize, MaxReadSize: maxPayloadSize, MaxWriteSize: maxPayloadSize,
		SecurityBufferOffset: message.EndOf[message.NegotiateResponse](), SecurityBufferLength: uint16(len(token)),
	}
	if contextCount > 0 {
		token = message.Pad(token, 8)
		fixed.NegotiateContextCount, fixed.NegotiateContextOffset = contextCount, uint32(fixed.SecurityBufferOffset)+uint32(len(token))
	}
	return message.Encode(fixed, token, contexts)
}

// answerLegacyNegotiate makes a client that greets in SMB 1 negotiate again ([MS-SMB2] 3.3.5.3.1).
func (c *connection) answerLegacyNegotiate(frame []byte) error {
	const commandOffset, legacyNegotiate = 4, 0x72
	r := &request{exchange: &exchange{connection: c}}
	r.Header = message.Header{ProtocolID: message.ProtocolID, StructureSize: message.HeaderSize}
	c.mutex.Lock()
	isFirst := c.credits.consume(0, 1)
	c.mutex.Unlock()
	if !isFirst || !bytes.Contains(frame, []byte("\x02SMB 2.???\x00")) || frame[commandOffset] != legacyNegotiate {
		return errProtocolViolation
	}
	c.writeFrame(r.encodeResponse(ntstatus.Success, c.encodeNegotiateResponse(message.DialectWildcard, 0, nil)))
	return nil
}

func (r *request) handleNegotiate(body message.NegotiateRequest) ([]byte, error) {
	dialects, err := message.DecodeArray[uint16](r.Bytes[message.EndOf[message.NegotiateRequest]():], int(body.DialectCount))
	if err != nil || len(dialects) == 0 {
		return nil, ntstatus.InvalidParameter
	} else if !slices.Contains(dialects, message.Dialect311) {
		return nil, ntstatus.NotSupported
	}
	offered, err := message.ParseNegotiateContexts(r.Bytes, body.NegotiateContextOffset, body.NegotiateContextCount)
	hashes, hashErr := message.ParseAlgorithms(offered[message.ContextPreauthIntegrity], 4)
	if err := cmp.Or(err, hashErr); err != nil {
		return nil, err
	} else if !slices.Contains(hashes, message.HashSHA512) {
		return nil, ntstatus.NoPreauthIntegrityHashOverlap
	}
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // It never fails.
	contexts := message.AppendNegotiateContext(nil, message.ContextPreauthIntegrity, []uint16{1, saltSize, message.HashSHA512}, salt)
	contextCount := uint16(1)
	r.signingAlgorithm = message.AESCMAC
	if data, isOffered := offered[message.ContextSigning]; isOffered {
		algorithms, err := message.ParseAlgorithms(data, 2)
		if err != nil {
			return nil, err
		} else if slices.Contains(algorithms, uint16(message.AESGMAC)) {
			r.signingAlgorithm = message.AESGMAC
		}
		contexts, contextCount = message.AppendNegotiateContext(contexts, message.ContextSigning, uint16(1), r.signingAlgorithm), 2
	}
	r.preauthHash.Extend(r.Bytes)
	r.isNegotiated, r.hashedInto = true, &r.preauthHash
	return r.encodeNegotiateResponse(message.Dialect311, contextCount, contexts), nil
}
