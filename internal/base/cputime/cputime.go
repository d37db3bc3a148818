// Package cputime reads the CPU time of the current process.
package cputime

import "time"

// GetTotal returns the user and system time of all threads since the process started, or 0 if the system does not report it.
func GetTotal() time.Duration { return readTotal() }
