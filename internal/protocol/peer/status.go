package peer

import (
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// maxHoldDuration is as long as still lets a second copy that is slow finish within a call's default timeout.
	maxHoldDuration = timing.CallTimeout - maxSlowThreshold
	// latePenalty is how long a server that was late is avoided.
	latePenalty = 10 * timing.Tick
	// A server whose answer was slow is avoided for slowPenaltyFactor times that latency. That bounds the share of a
	// caller's time that goes to finding it slow again.
	slowPenaltyFactor = 500
	// MaxSlowPenalty bounds how long a server that has recovered is still avoided.
	MaxSlowPenalty = 300 * timing.Tick
)

// Health is the part of a Status by which callers choose among servers.
type Health struct {
	// Unresponsive is set if the server has left a ping unanswered, or if the last connection failed
	// and no new one has been established.
	Unresponsive bool
	// HasRequest is set once the current connection has had a call, and HasResponse once the server has answered one.
	HasRequest, HasResponse bool
	// slowDuration is the time from DialTime until which other servers are preferred because of a slow answer.
	slowDuration time.Duration
	// LateTime is when a caller last turned to other servers because this one was late, or zero.
	LateTime time.Time
	// DialTime is when the current connection was begun.
	DialTime time.Time
}

// Status is what a Monitor has observed of a server.
type Status struct {
	Health
	// RoundTrip is the smoothed round-trip time of pings, or 0 before the first. A faster call lowers it.
	RoundTrip time.Duration
	// AcknowledgedTime is just after the last answered ping was sent.
	AcknowledgedTime time.Time
	// TransferTime is when the connection last moved the bytes of blocks, in either direction, or zero.
	TransferTime time.Time
	// ReceivedBytes counts what the server has sent on the current connection.
	ReceivedBytes int64
}

// GetHoldDuration returns for how long at least the server has held an unanswered request that was sent at sendTime.
// It is 0 while the request or its response may be on the link.
func (s Status) GetHoldDuration(sendTime time.Time) time.Duration {
	return max(s.AcknowledgedTime.Sub(sendTime), 0)
}

// HasReceived reports whether the server has all of a request that was sent at sendTime.
func (s Status) HasReceived(sendTime time.Time) bool { return s.GetHoldDuration(sendTime) > 0 }

// IsStuck reports whether the server has held a request since sendTime for so long that its handler may be stuck.
// Callers repeat such a request only once, because copies add to an overload.
func (s Status) IsStuck(sendTime time.Time) bool {
	return s.GetHoldDuration(sendTime) >= maxHoldDuration
}

// GetProgressTime returns when the connection last moved bulk bytes, less the time for which the server has held
// a request that was sent at sendTime. It is before sendTime unless the link has delayed that request.
func (s Status) GetProgressTime(sendTime time.Time) time.Time {
	return s.TransferTime.Add(-s.GetHoldDuration(sendTime))
}

// WasLate reports whether other servers are preferred because of LateTime.
func (h Health) WasLate(now time.Time) bool { return now.Before(h.LateTime.Add(latePenalty)) }

// GetSlowPenalty returns for how much longer other servers are preferred because of Monitor.RecordSlowAnswer.
func (h Health) GetSlowPenalty(now time.Time) time.Duration {
	if h.slowDuration == 0 {
		return 0
	}
	return max(h.slowDuration-now.Sub(h.DialTime), 0)
}

// IsUploading reports whether a large request that was sent at sendTime may still be crossing a slow link.
func (s Status) IsUploading(schedule *timing.Schedule, sendTime time.Time) bool {
	return s.ReceivedBytes > 0 && !s.HasReceived(sendTime) && !s.HasPaused(schedule, sendTime, timing.TransferPause+s.RoundTrip)
}

// HasPaused reports whether duration has passed since both sendTime and TransferTime.
func (s Status) HasPaused(schedule *timing.Schedule, sendTime time.Time, duration time.Duration) bool {
	return schedule.HasElapsed(sendTime, duration) && schedule.HasElapsed(s.TransferTime, duration)
}

// isInTransit reports whether the link explains the age of a request, except for one timing.TransferPause.
func (s Status) isInTransit(schedule *timing.Schedule, sendTime time.Time) bool {
	progressTime := s.GetProgressTime(sendTime)
	return progressTime.After(sendTime) && !schedule.HasElapsed(progressTime, timing.TransferPause)
}
