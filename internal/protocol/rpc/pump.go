package rpc

import "sync"

// pump gives a Conn that can only block the Read of an AttachableConn, at the cost of a goroutine and a buffer. Systems without
// epoll need it. It reads again only once its bytes are consumed.
type pump struct {
	// consumed has a value once unread is empty. It is closed by stop.
	consumed chan struct{}

	mutex  sync.Mutex
	unread []byte
	err    error
}

// startPump calls onReadable after each read from conn.
func startPump(conn Conn, onReadable func()) *pump {
	p := &pump{consumed: make(chan struct{}, 1)}
	go func() {
		b := getBuffer(minBufferSize)
		for isOpen := true; isOpen; {
			size, err := conn.Read(b.data[:cap(b.data)])
			p.mutex.Lock()
			p.unread, p.err = b.data[:size], err
			p.mutex.Unlock()
			if onReadable(); err != nil {
				return
			}
			if size > 0 {
				_, isOpen = <-p.consumed
			}
		}
	}()
	return p
}

func (p *pump) Read(destination []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.unread) > 0:
	case p.err != nil:
		return 0, p.err
	default:
		return 0, ErrWouldBlock
	}
	size := copy(destination, p.unread)
	if p.unread = p.unread[size:]; len(p.unread) == 0 {
		signal(p.consumed)
	}
	return size, nil
}

// stop follows the last Read. The goroutine ends once the connection is closed too.
func (p *pump) stop() { close(p.consumed) }
