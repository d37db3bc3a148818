package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANegativeRelayRateDisablesTheRelay(t *testing.T) {
	for relayRate, expected := range map[int]bool{-1: true, 0: false, 200: false} {
		config := &Config{Address: "meta.example:7000", Cluster: &Cluster{RelayRate: relayRate}}
		require.Equal(t, expected, config.getMetaConfig(nil, nil).DisableRelay, "relay_rate = %d", relayRate)
	}
}
