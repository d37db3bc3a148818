package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelayRateDefaultDependsOnTheAddress(t *testing.T) {
	getRelayRate := func(address string, configured int) int {
		return (&Config{Address: address, Cluster: &Cluster{RelayRate: configured}}).getMetaConfig(nil, nil).RelayRate
	}
	require.Equal(t, dedicatedRelayRate, getRelayRate("meta.example:7000", 0))
	require.Equal(t, -1, getRelayRate("meta.example:7000", -1))
	require.Zero(t, getRelayRate("127.0.0.1:7000", 0))
}
