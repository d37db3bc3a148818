package rpc

import (
	"crypto/ed25519"
	"encoding/hex"
)

// The certificate of a cluster administrator does not identify its device. So a request for one volume can start with the
// device's key, which needs no proof, because it only restricts the request. It precedes any mutation ID:
//
//	deviceKeyTag (1) | device key | request

// deviceKeyTag starts no protobuf message.
const deviceKeyTag = 1

// VolumeRequest is a request for one volume.
type VolumeRequest interface{ GetVolume() uint64 }

// WithDeviceKey returns the method with key in front of every request, which must be a VolumeRequest.
func (m *Method[Request, Response]) WithDeviceKey(key *[ed25519.PublicKeySize]byte) *Method[Request, Response] {
	identified := *m
	identified.deviceKey = key
	return &identified
}

// addPrefixes returns the payload for request.
func (d *descriptor) addPrefixes(request Message) Message {
	if len(d.mutationID) > 0 {
		request = &prefixedRequest{Message: request, tag: mutationIDTag, prefix: d.mutationID}
	}
	if d.deviceKey != nil {
		request = &prefixedRequest{Message: request, tag: deviceKeyTag, prefix: d.deviceKey[:]}
	}
	return request
}

// prefixedRequest is only encoded.
type prefixedRequest struct {
	Message
	tag    byte
	prefix []byte
}

func (r *prefixedRequest) SizeVT() int { return 1 + len(r.prefix) + r.Message.SizeVT() }

func (r *prefixedRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[0] = r.tag
	offset := 1 + copy(buffer[1:], r.prefix)
	size, err := r.Message.MarshalToSizedBufferVT(buffer[offset:])
	return offset + size, err
}

// takeDeviceKey returns the rest of payload.
func (call *serverCall) takeDeviceKey(payload []byte) []byte {
	const prefixSize = 1 + ed25519.PublicKeySize
	if !call.handler.isForVolume || len(payload) < prefixSize || payload[0] != deviceKeyTag {
		return payload
	}
	call.deviceName = hex.EncodeToString(payload[1:prefixSize])
	return payload[prefixSize:]
}
