package rpc

import (
	"net"
	"sync"
	"syscall"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// recordOverheadReserve covers the TLS record overhead of maxWriteSize bytes, and control records.
const recordOverheadReserve = 1024

// socket lies beneath TLS. After the handshake it collects records in memory, so that encryption never
// blocks and several records leave in one system call.
//
// Write is also called by the reader, for TLS control records. Those leave with the next frame.
// The other methods are called by one goroutine at a time.
type socket struct {
	net.Conn
	raw       syscall.RawConn
	buffered  bool
	transfers transferState
	// attachment is nil until attach, which closeMutex orders against Close.
	attachment *attachment
	closeMutex sync.Mutex

	mutex   sync.Mutex
	records *buffer

	// blocked holds the records of which the kernel took only the first blockedOffset bytes.
	blocked       *buffer
	blockedOffset int
}

func (s *socket) Read(destination []byte) (int, error) {
	if s.attachment != nil {
		return s.readAttached(destination)
	}
	return s.readBlocking(destination)
}

func (s *socket) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.attachment != nil {
		return s.attachment.close()
	}
	return s.Conn.Close()
}

// reserve makes room for the records of plaintextSize bytes.
func (s *socket) reserve(plaintextSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	control := s.records
	if control == nil {
		s.records = getBuffer(plaintextSize + recordOverheadReserve)
		return
	}
	s.records = getBuffer(len(control.data) + plaintextSize + recordOverheadReserve)
	s.records.data = append(s.records.data, control.data...)
	control.release()
}

func (s *socket) Write(record []byte) (int, error) {
	if !s.buffered {
		return s.Conn.Write(record)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = getBuffer(len(record))
	}
	if len(record) > s.records.getFreeSize() {
		return 0, errcode.New(errcode.Overloaded, "unsent TLS records exceed %d bytes", cap(s.records.data))
	}
	s.records.data = append(s.records.data, record...)
	return len(record), nil
}

// tryFlush writes as much as the kernel takes at once, and reports whether that was everything.
func (s *socket) tryFlush() (complete bool, err error) {
	s.mutex.Lock()
	records := s.records
	s.records = nil
	s.mutex.Unlock()
	written, err := s.writeNonblocking(records.data)
	if err != nil || written == len(records.data) {
		records.release()
		return err == nil, err
	}
	s.blocked, s.blockedOffset = records, written
	return false, nil
}

// flush writes what tryFlush left.
func (s *socket) flush() (err error) {
	if s.blocked == nil {
		return nil
	}
	if remainder := s.blocked.data[s.blockedOffset:]; s.attachment != nil {
		err = s.writeAttached(remainder)
	} else {
		_, err = s.Conn.Write(remainder)
	}
	s.blocked.release()
	s.blocked = nil
	return err
}
