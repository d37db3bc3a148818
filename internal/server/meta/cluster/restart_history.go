package cluster

import "time"

const (
	// A storage server is in a crash loop after minCrashLoopRuns consecutive runs that were each shorter than minUptime.
	minCrashLoopRuns = 3
	minUptime        = 10 * time.Second
)

// restartHistory describes the recent runs of a storage server, in service time.
type restartHistory struct {
	// These describe the current run.
	incarnation              uint64
	startTime, heartbeatTime time.Duration
	// shortRunCount counts the consecutive short runs before the current one. The first began at loopStartTime.
	shortRunCount int
	loopStartTime time.Duration
}

// addHeartbeat returns the history after a heartbeat.
func (h restartHistory) addHeartbeat(incarnation uint64, serviceTime time.Duration) restartHistory {
	if incarnation != h.incarnation {
		if h.incarnation != 0 && h.heartbeatTime-h.startTime < minUptime {
			h.shortRunCount++
		} else {
			h.loopStartTime = serviceTime
		}
		h.incarnation, h.startTime = incarnation, serviceTime
	}
	if h.heartbeatTime = serviceTime; serviceTime-h.startTime >= minUptime {
		h.shortRunCount = 0
	}
	return h
}

// getLastWorkingTime returns the time of the last heartbeat, or the start of a crash loop that has lasted for
// evictionTimeout. The server's heartbeats would otherwise prevent its eviction.
func (h restartHistory) getLastWorkingTime(evictionTimeout time.Duration) time.Duration {
	if h.shortRunCount >= minCrashLoopRuns && h.heartbeatTime-h.loopStartTime > evictionTimeout {
		return h.loopStartTime
	}
	return h.heartbeatTime
}
