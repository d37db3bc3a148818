//go:build !linux

package executor

import (
	"errors"
	"time"
)

// poller has no instances on systems without epoll, where goroutines do the I/O and post its results.
type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) add(int, Events) error                                 { return errors.ErrUnsupported }
func (*poller) remove(int)                                            {}
func (*poller) wait(_ time.Duration, ready []readyWatch) []readyWatch { return ready }
func (*poller) interruptWait()                                        {}
func (*poller) close()                                                {}

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
