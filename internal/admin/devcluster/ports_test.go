package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Without reservations, two sets of 400 of 22,768 ports are disjoint in about 1 of 1,000 runs.
func TestConcurrentClustersChooseDifferentPorts(t *testing.T) {
	var first, second portReservations
	defer first.release()
	defer second.release()
	host := (&Cluster{options: Options{Attached: true}}).chooseHost()
	firstAddresses, err := first.findFreeAddresses(host, 400, nil)
	require.NoError(t, err)
	secondAddresses, err := second.findFreeAddresses(host, 400, nil)
	require.NoError(t, err)
	for _, address := range secondAddresses {
		require.NotContains(t, firstAddresses, address)
	}
}
