//go:build !linux

package rpc

import (
	"errors"
	"syscall"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
)

// transferState is empty where the standard library makes the system calls.
type transferState struct{}

func (*transferState) initialize() {}

func (s *socket) readBlocking(destination []byte) (int, error) { return s.Conn.Read(destination) }

// isAcknowledging is false on systems without TCP_INFO.
func isAcknowledging(syscall.RawConn, time.Duration) bool { return false }

// attachment has no instances on systems without epoll.
type attachment struct{}

func (*socket) attach(*executor.Executor, func()) error { return errors.ErrUnsupported }
func (*socket) readAttached([]byte) (int, error)        { return 0, errors.ErrUnsupported }
func (*socket) writeAttached([]byte) error              { return errors.ErrUnsupported }
func (*attachment) close() error                        { return errors.ErrUnsupported }
