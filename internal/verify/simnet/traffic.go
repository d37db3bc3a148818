package simnet

// Traffic has the totals of one host, pings included.
type Traffic struct {
	// FrameCount and ByteCount include both directions.
	FrameCount, ByteCount int64
	// ConnectionCount is the number of its connections that are open now.
	ConnectionCount int64
}

// GetTraffic returns the totals of a host since the Net was created.
func (n *Net) GetTraffic(name string) Traffic {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return *n.getTrafficLocked(name)
}

func (n *Net) getTrafficLocked(name string) *Traffic {
	if n.traffic[name] == nil {
		n.traffic[name] = new(Traffic)
	}
	return n.traffic[name]
}

func (p *pipe) countFrame(size int) {
	for _, traffic := range p.traffic {
		traffic.FrameCount++
		traffic.ByteCount += int64(size)
	}
}
