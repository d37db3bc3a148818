package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzEnvelope(f *testing.F) {
	f.Add([]byte("\x00\x01\x03\x01\x00\x04namerequest"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded envelope
		if decoded.UnmarshalVTUnsafe(data) != nil {
			return
		}
		encoded := make([]byte, decoded.SizeVT())
		_, err := decoded.MarshalToSizedBufferVT(encoded)
		require.NoError(t, err)
		require.Equal(t, data, encoded)
	})
}
