package chaos

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink header and a struct inet_diag_req_v2; see sock_diag(7).
type socketQuery struct {
	Header                      unix.NlMsghdr
	Family, Protocol            uint8
	_                           uint16
	States                      uint32
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	_                           uint32
	Cookie                      uint64
}

// inodeOffset is the offset of idiag_inode in a netlink message with a struct inet_diag_msg.
const inodeOffset = unix.NLMSG_HDRLEN + 68

// getPeerSocketInode returns the inode of the socket at the other end of an IPv4 loopback connection.
func getPeerSocketInode(connection net.Conn) (uint32, error) {
	source, destination := connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(query.DestinationPort[:], uint16(destination.Port))
	copy(query.Source[:], source.IP.To4())
	copy(query.Destination[:], destination.IP.To4())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, query); err != nil {
		return 0, err
	}
	response := make([]byte, os.Getpagesize())
	if _, err := socket.Read(response); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(response[4:]) == unix.NLMSG_ERROR {
		return 0, os.NewSyscallError("sock_diag", syscall.Errno(-binary.NativeEndian.Uint32(response[unix.NLMSG_HDRLEN:])))
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}

// ownsSocket reports whether a process has a descriptor of the socket with the given inode.
func ownsSocket(processID int, inode uint32) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	return slices.ContainsFunc(paths, func(path string) bool {
		target, _ := os.Readlink(path)
		return target == fmt.Sprintf("socket:[%d]", inode)
	})
}

// failSystemCalls makes a process's writes to files fail with EFBIG, or else its calls that open a descriptor with EMFILE.
func failSystemCalls(processID int, isWrite bool) (end func(), err error) {
	resource := unix.RLIMIT_NOFILE
	if isWrite {
		resource = unix.RLIMIT_FSIZE
	}
	var limit unix.Rlimit
	if err = unix.Prlimit(processID, resource, nil, &limit); err == nil {
		err = unix.Prlimit(processID, resource, &unix.Rlimit{Max: limit.Max}, nil)
	}
	// The process may have exited on the errors.
	return func() { _ = unix.Prlimit(processID, resource, &limit, nil) }, os.NewSyscallError("prlimit", err)
}
