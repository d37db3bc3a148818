package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The ports lie below the ephemeral ranges of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a node while it is down.
const (
	firstPort = 10000
	portCount = 32768 - firstPort
)

// findFreeAddresses returns count random loopback addresses that are neither bound nor used by nodes.
func findFreeAddresses(count int, nodes []Node) (addresses []string, err error) {
	isTaken := map[string]bool{}
	for _, node := range nodes {
		isTaken[node.Address], isTaken[node.ProfileAddress] = true, true
	}
	for _, offset := range rand.Perm(portCount) {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+offset)
		if isTaken[address] {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err != nil {
			continue
		}
		listener.Close()
		if addresses = append(addresses, address); len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("found %d free loopback ports, expected %d; last error: %w", len(addresses), count, err)
}
