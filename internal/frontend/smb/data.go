package smb

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

func (r *request) handleRead(body message.ReadRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	if err := cmp.Or(err, r.checkPayloadSize(body.Length)); err != nil {
		return nil, err
	}
	fixedSize := message.SizeOf[message.ReadResponse]()
	response := make([]byte, fixedSize+int(body.Length)+1)
	byteCount, err := o.ReadAt(r.ctx, response[fixedSize:][:body.Length], body.Offset)
	if err != nil {
		return nil, err
	} else if byteCount == 0 && body.Length > 0 || uint32(byteCount) < body.MinimumCount {
		return nil, ntstatus.EndOfFile
	}
	o.position.Store(body.Offset + uint64(byteCount))
	copy(response, message.Encode(message.ReadResponse{StructureSize: 17, DataOffset: uint8(message.HeaderSize + fixedSize), DataLength: uint32(byteCount)}))
	return response[:fixedSize+max(byteCount, 1)], nil
}

func (r *request) handleWrite(body message.WriteRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	data, dataErr := message.Slice(r.Bytes, body.DataOffset, body.Length)
	if err = cmp.Or(err, dataErr, r.checkPayloadSize(body.Length)); err == nil {
		err = o.WriteAt(r.ctx, data, body.Offset)
	}
	if err != nil {
		return nil, err
	}
	return message.Encode(message.WriteResponse{StructureSize: 17, Count: body.Length}, uint8(0)), nil
}

func (r *request) handleFlush(body message.HandleRequest) ([]byte, error) {
	o, err := r.findOpen(body.FileID)
	if err == nil {
		err = o.Flush(r.ctx)
	}
	return selectBody(emptyBody, err)
}

// selectBody returns body only for a success.
func selectBody(body []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return body, nil
}

// encodeOutput returns the body of a response to QUERY_DIRECTORY, CHANGE_NOTIFY or QUERY_INFO.
func encodeOutput(output []byte) []byte {
	fixed := message.OutputResponse{StructureSize: 9, OutputBufferOffset: message.EndOf[message.OutputResponse](), OutputBufferLength: uint32(len(output))}
	return message.Encode(fixed, ensureNotEmpty(output))
}
