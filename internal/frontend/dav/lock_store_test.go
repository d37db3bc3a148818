package dav

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeLocks(f *testing.F) {
	f.Add([]byte(`{"root":"L2E=","recursive":true,"owner":"QWRh","expiry":1000}`))
	f.Fuzz(func(t *testing.T, value []byte) {
		attributes := map[string][]byte{lockAttributePrefix + "token": value, "user.other": value}
		expected := decodeLocks(attributes)
		require.NoError(t, encodeLocks(attributes, expected))
		require.Equal(t, expected, decodeLocks(attributes))
		require.Contains(t, attributes, "user.other")
	})
}
