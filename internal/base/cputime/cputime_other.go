//go:build !unix

package cputime

import "time"

func readTotal() time.Duration { return 0 }
