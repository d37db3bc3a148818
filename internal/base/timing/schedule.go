package timing

import "time"

// Schedule is the clock of one step of a state machine. It collects the earliest time at which a condition that the
// step has evaluated changes, so the machine is never polled.
type Schedule struct {
	Now time.Time
	// WakeTime is zero if only an event can change the result of the step.
	WakeTime time.Time
}

// HasElapsed reports whether duration has passed since startTime. If not, it requests a step at that time.
func (s *Schedule) HasElapsed(startTime time.Time, duration time.Duration) bool {
	return s.IsDue(startTime.Add(duration))
}

// IsDue reports whether dueTime has been reached. If not, it requests a step at that time.
func (s *Schedule) IsDue(dueTime time.Time) bool {
	if !dueTime.After(s.Now) {
		return true
	}
	s.WakeAt(dueTime)
	return false
}

// WakeAt requests a step at wakeTime at the latest.
func (s *Schedule) WakeAt(wakeTime time.Time) {
	if s.WakeTime.IsZero() || wakeTime.Before(s.WakeTime) {
		s.WakeTime = wakeTime
	}
}
