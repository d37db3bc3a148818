package cluster

import "time"

const (
	// A storage server is in a crash loop after minCrashLoopRuns consecutive runs that were each shorter than minUptime.
	minCrashLoopRuns = 3
	minUptime        = 10 * time.Second
)

// restartHistory describes the recent runs of a storage server, in service time.
type restartHistory struct {
	startTime, heartbeatTime time.Duration // of the current run
	// shortRunCount counts the consecutive short runs before the current one. The first began at loopStartTime.
	shortRunCount int
	loopStartTime time.Duration
}

// addHeartbeat returns the history after a heartbeat. isFirst is set for the first of a run.
func (h restartHistory) addHeartbeat(isFirst bool, serviceTime time.Duration) restartHistory {
	if !isFirst {
		h.heartbeatTime = serviceTime
	}
	if h.heartbeatTime-h.startTime >= minUptime {
		h.shortRunCount = 0
	} else if isFirst {
		h.shortRunCount++
	}
	if isFirst {
		if h.startTime, h.heartbeatTime = serviceTime, serviceTime; h.shortRunCount <= 1 {
			h.loopStartTime = serviceTime
		}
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
