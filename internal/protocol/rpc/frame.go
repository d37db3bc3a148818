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

// frameHandler is one side of a connection.
type frameHandler interface {
	// handlePreamble follows a valid preamble.
	handlePreamble()
	// beginFrame returns the destination of the payload, or nil to discard that. An error ends the connection.
	beginFrame(h header) (payload []byte, err error)
	// endFrame gets the result of beginFrame, filled.
	endFrame(h header, payload []byte)
}

// frameReader decodes a stream. After ErrWouldBlock, each method can be called again and continues. It has no buffer, because TLS
// buffers a record already.
type frameReader struct {
	source  io.Reader
	handler frameHandler

	hasPreamble, hasHeader bool
	header                 header
	payload                []byte
	// offset counts the bytes that have been read of the preamble, the header or the payload.
	offset  int
	scratch [headerSize]byte
}

// readFrame passes the next frame to the handler.
func (r *frameReader) readFrame() error {
	if err := r.readHeader(); err != nil {
		return err
	}
	if err := r.readPayload(); err != nil {
		return err
	}
	payload := r.payload
	r.hasHeader, r.payload, r.offset = false, nil, 0
	r.handler.endFrame(r.header, payload)
	return nil
}

// fill reads destination from r.offset on.
func (r *frameReader) fill(destination []byte) error {
	for r.offset < len(destination) {
		size, err := r.source.Read(destination[r.offset:])
		switch r.offset += size; {
		case err == nil || r.offset == len(destination):
		case err == io.EOF && r.offset > 0:
			return io.ErrUnexpectedEOF
		default:
			return err
		}
	}
	return nil
}

func (r *frameReader) readPreamble() error {
	preamble := r.scratch[:PreambleSize]
	if err := r.fill(preamble); err != nil {
		return err
	}
	if string(preamble[:len(magic)]) != magic {
		return errcode.New(errcode.InvalidArgument, "connection preamble is %q, expected the prefix %q", preamble, magic)
	}
	if version := preamble[len(magic)]; version != format.Version {
		return errcode.New(errcode.UnsupportedVersion, "peer has protocol version %d, expected %d", version, format.Version)
	}
	r.hasPreamble, r.offset = true, 0
	r.handler.handlePreamble()
	return nil
}

// readHeader does nothing if the current frame has its header.
func (r *frameReader) readHeader() (err error) {
	if r.hasHeader {
		return nil
	}
	if !r.hasPreamble {
		if err := r.readPreamble(); err != nil {
			return err
		}
	}
	if err := r.fill(r.scratch[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(r.scratch[:])
	if size > MaxMessageSize {
		return errcode.New(errcode.TooLarge, "frame payload has %d bytes, limit %d", size, MaxMessageSize)
	}
	r.hasHeader, r.offset, r.header = true, 0, header{
		payloadSize:   int(size),
		kind:          frameKind(r.scratch[4]),
		methodID:      binary.BigEndian.Uint16(r.scratch[5:]),
		callID:        binary.BigEndian.Uint64(r.scratch[7:]),
		timeoutMillis: binary.BigEndian.Uint32(r.scratch[15:]),
	}
	r.payload, err = r.handler.beginFrame(r.header)
	return err
}

// getUnreadSize returns the rest of the current frame, which has its header.
func (r *frameReader) getUnreadSize() int { return r.header.payloadSize - r.offset }

func (r *frameReader) readPayload() error {
	if r.payload != nil || r.getUnreadSize() == 0 {
		return r.fill(r.payload)
	}
	discarded := getBuffer(minBufferSize)
	defer discarded.release()
	for r.getUnreadSize() > 0 {
		size, err := r.source.Read(discarded.data[:min(r.getUnreadSize(), minBufferSize)])
		if r.offset += size; err != nil {
			return err
		}
	}
	return nil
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
