package metaclient

import (
	"crypto/ed25519"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// RestrictToDevice limits all later requests for volume to the role of the device with key.
func (c *Client) RestrictToDevice(volume uint64, key [ed25519.PublicKeySize]byte) {
	c.deviceKeys.Store(volume, &key)
}

// addDeviceKey returns the method with which to send request.
func addDeviceKey[Request, Response any](c *Client, method *rpc.Method[Request, Response], request *Request) *rpc.Method[Request, Response] {
	if forVolume, ok := any(request).(rpc.VolumeRequest); ok {
		if key, isRestricted := c.deviceKeys.Load(forVolume.GetVolume()); isRestricted {
			return method.WithDeviceKey(key.(*[ed25519.PublicKeySize]byte))
		}
	}
	return method
}
