//go:build !linux

package chaos

import (
	"errors"
	"net"
)

var errFaultsNeedLinux = errors.New("lasting faults need Linux")

func getPeerSocketInode(net.Conn) (uint32, error) { return 0, errFaultsNeedLinux }
func ownsSocket(int, uint32) bool                 { return false }
func failSystemCalls(int, bool) (func(), error)   { return nil, errFaultsNeedLinux }
