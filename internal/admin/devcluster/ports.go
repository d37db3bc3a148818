package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
)

// The ports lie below the ephemeral ranges of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a node while it is down.
const (
	firstPort = 10000
	portCount = 32768 - firstPort
)

// sharedHost is the address of all clusters that have none of their own.
const sharedHost = "127.0.0.1"

// chooseHost returns the loopback address for new nodes. Attached clusters run side by side, and one
// could take the port of another's node while that is down, so each gets its own address where the
// system routes all of 127.0.0.0/8.
func (c *Cluster) chooseHost() string {
	if c.options.Attached && runtime.GOOS == "linux" {
		return fmt.Sprintf("127.%d.%d.1", 1+rand.N(254), rand.N(256))
	}
	return sharedHost
}

// portReservations keeps other clusters from choosing a port before its node has bound it. Each is a UDP socket
// with the port's number, which leaves the TCP port free.
type portReservations []net.PacketConn

func (r *portReservations) release() {
	for _, socket := range *r {
		socket.Close()
	}
}

// findFreeAddresses reserves count random addresses on host that are neither bound, nor used by nodes or by another cluster.
func (r *portReservations) findFreeAddresses(host string, count int, nodes []Node) (addresses []string, err error) {
	isTaken := map[string]bool{}
	for _, node := range nodes {
		isTaken[node.Address], isTaken[node.ProfileAddress] = true, true
	}
	for _, offset := range rand.Perm(portCount) {
		address := fmt.Sprintf("%s:%d", host, firstPort+offset)
		if isTaken[address] {
			continue
		}
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		*r = append(*r, socket)
		// An owner records a port before it releases the reservation, so this check must follow the reservation.
		if hasOwner(address) {
			err = fmt.Errorf("%s belongs to the cluster at %s", address, getOwnerLinkPath(address))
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
