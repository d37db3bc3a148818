// Package longtest keeps seed sweeps, long faults and large inputs out of 'go test ./...', which must pass on 2 cores
// in 10 minutes. CI runs them too.
package longtest

import (
	"os"
	"testing"
)

const enablingVariable = "BLINDFS_LONG_TESTS"

// SkipUnlessEnabled is the first call of a test that takes over about 2 s of CPU time, or 5 s of real time.
func SkipUnlessEnabled(t testing.TB) {
	t.Helper()
	if os.Getenv(enablingVariable) != "1" {
		t.Skipf("a long test needs %s=1", enablingVariable)
	}
}
