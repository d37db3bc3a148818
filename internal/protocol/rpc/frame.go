package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// MaxMessageSize is the largest encoded request or response in bytes.
	MaxMessageSize = 8 << 20
	// PreambleSize is the number of bytes that precede the first frame in each direction.
	PreambleSize = len(magic) + 1

	magic            = "blindfs"
	headerSize       = 19
	oneWayCallID     = 0
	errorPrefixSize  = 6
	maxErrorTextSize = 4096
)

// Message is a protobuf message with vtprotobuf methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	kindError
	kindPing
	kindPong
)

type header struct {
	payloadSize   int
	kind          frameKind
	methodID      uint16
	callID        uint64
	timeoutMillis uint32
}

// GetFrameSize returns the size of the frame at the start of stream, or 0 if it is incomplete. It
// lets a simulated network inject faults at frame boundaries.
func GetFrameSize(stream []byte) int {
	if len(stream) < headerSize {
		return 0
	}
	if size := headerSize + int64(binary.BigEndian.Uint32(stream)); size <= int64(len(stream)) {
		return int(size)
	}
	return 0
}

// encodeFrame fills frame, which has headerSize+h.payloadSize bytes. payload may be nil.
func encodeFrame(frame []byte, h header, payload Message) error {
	binary.BigEndian.PutUint32(frame, uint32(h.payloadSize))
	frame[4] = byte(h.kind)
	binary.BigEndian.PutUint16(frame[5:], h.methodID)
	binary.BigEndian.PutUint64(frame[7:], h.callID)
	binary.BigEndian.PutUint32(frame[15:], h.timeoutMillis)
	if h.payloadSize == 0 {
		return nil
	}
	if _, err := payload.MarshalToSizedBufferVT(frame[headerSize:]); err != nil {
		return errcode.New(errcode.InvalidArgument, "encode %T: %v", payload, err)
	}
	return nil
}

// encodeTimeout rounds a timeout up to milliseconds. A timeout that is not positive means none.
func encodeTimeout(timeout time.Duration) uint32 {
	if timeout <= 0 {
		return 0
	}
	return uint32(min((timeout-1)/time.Millisecond+1, math.MaxUint32))
}

// frameReader decodes a stream. It has no buffer, because TLS buffers a record already.
type frameReader struct {
	source  io.Reader
	scratch [headerSize]byte
}

func (r *frameReader) readPreamble() error {
	preamble := r.scratch[:PreambleSize]
	if _, err := io.ReadFull(r.source, preamble); err != nil {
		return err
	}
	if string(preamble[:len(magic)]) != magic {
		return errcode.New(errcode.InvalidArgument, "connection preamble is %q, expected the prefix %q", preamble, magic)
	}
	if version := preamble[len(magic)]; version != format.Version {
		return errcode.New(errcode.UnsupportedVersion, "peer has protocol version %d, expected %d", version, format.Version)
	}
	return nil
}

func (r *frameReader) readHeader() (header, error) {
	if _, err := io.ReadFull(r.source, r.scratch[:]); err != nil {
		return header{}, err
	}
	size := binary.BigEndian.Uint32(r.scratch[:])
	if size > MaxMessageSize {
		return header{}, errcode.New(errcode.TooLarge, "frame payload has %d bytes, limit %d", size, MaxMessageSize)
	}
	return header{
		payloadSize:   int(size),
		kind:          frameKind(r.scratch[4]),
		methodID:      binary.BigEndian.Uint16(r.scratch[5:]),
		callID:        binary.BigEndian.Uint64(r.scratch[7:]),
		timeoutMillis: binary.BigEndian.Uint32(r.scratch[15:]),
	}, nil
}

// readPayload allocates a new buffer, which the decoded message aliases.
func (r *frameReader) readPayload(h header) ([]byte, error) {
	payload := make([]byte, h.payloadSize)
	_, err := io.ReadFull(r.source, payload)
	return payload, err
}

func (r *frameReader) discardPayload(h header) error {
	_, err := io.CopyN(io.Discard, r.source, int64(h.payloadSize))
	return err
}

func newUnexpectedFrameError(h header) error {
	return errcode.New(errcode.InvalidArgument, "unexpected frame of kind %d with %d payload bytes", h.kind, h.payloadSize)
}

// errorPayload is the Message of an error frame.
type errorPayload errcode.Error

// newErrorPayload classifies the error of a handler.
func newErrorPayload(err error) *errorPayload {
	payload := &errorPayload{Code: errcode.GetCode(err)}
	isContextError := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
	// To a caller, Closed would mean that its own pool is closed, not that the server is shutting down.
	if payload.Code == errcode.Closed || payload.Code == errcode.Internal && isContextError {
		payload.Code = errcode.Unavailable
	}
	if detailed, ok := errors.AsType[*errcode.Error](err); ok && len(detailed.Redirect) <= maxErrorTextSize {
		payload.Redirect = detailed.Redirect
	}
	// The receiver's Error method adds the description of the code again.
	if text, description := err.Error(), payload.Code.Error(); text != description {
		text = strings.Replace(text, description+": ", "", 1)
		payload.Message = text[:min(len(text), maxErrorTextSize)]
	}
	return payload
}

func (p *errorPayload) SizeVT() int { return errorPrefixSize + len(p.Redirect) + len(p.Message) }

func (p *errorPayload) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	binary.BigEndian.PutUint32(buffer, uint32(p.Code))
	binary.BigEndian.PutUint16(buffer[4:], uint16(len(p.Redirect)))
	return errorPrefixSize + copy(buffer[errorPrefixSize:], p.Redirect+p.Message), nil
}

func (p *errorPayload) UnmarshalVTUnsafe(buffer []byte) error {
	if len(buffer) < errorPrefixSize {
		return errcode.New(errcode.InvalidArgument, "error frame has %d bytes, expected at least %d", len(buffer), errorPrefixSize)
	}
	code, redirectSize := errcode.Code(binary.BigEndian.Uint32(buffer)), int(binary.BigEndian.Uint16(buffer[4:]))
	text := buffer[errorPrefixSize:]
	if code == 0 || redirectSize > len(text) {
		return errcode.New(errcode.InvalidArgument, "error frame has code %d and a redirect of %d bytes in %d", uint32(code), redirectSize, len(text))
	}
	*p = errorPayload{Code: code, Redirect: string(text[:redirectSize]), Message: string(text[redirectSize:])}
	return nil
}
