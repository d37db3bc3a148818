// Package timing holds the base values from which the protocol's timeouts are derived, and the Schedule through
// which a state machine without I/O reads the time and requests its next step.
package timing

import "time"

const (
	// Tick is the resolution of failure detection. Delays that decide how long a failed server stalls a call are
	// multiples of it.
	Tick = 100 * time.Millisecond
	// ProbeInterval is the period of the pings that watch one request, and of a server's pongs while it receives one long frame.
	ProbeInterval = Tick / 2
	// QueryTimeout bounds a small request that its sender repeats. It outlasts the detection of a silent server.
	QueryTimeout = 10 * Tick
	// FailoverTimeout bounds a request that must outlast the failure of a leader and the next election.
	FailoverTimeout = 50 * Tick

	// WANRoundTrip is above the round-trip time of a data center, and below that of a home or office link.
	WANRoundTrip = 5 * time.Millisecond

	// TransferPause is how long a connection on a working link may move nothing, for example to resend a lost packet.
	TransferPause = 2 * time.Second

	// CallTimeout is how long a call may go without progress by default. The steps of a call get fractions of it.
	CallTimeout = 30 * time.Second
	// MaxRequestLifetime bounds how long a request whose caller may be gone occupies a connection or a proxy.
	MaxRequestLifetime = 4 * CallTimeout
	// SessionTimeout is how long the session of a silent client lasts by default. A call outlasts the locks of a crashed client.
	SessionTimeout = CallTimeout / 2

	// QueueLeaseTimeout is how long a client that crashes with the lease of a file's queue delays the other writers.
	// Clients of every release time their renewals by it.
	QueueLeaseTimeout = time.Second
)
