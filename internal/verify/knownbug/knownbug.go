// Package knownbug marks the checks that fail because of a bug in docs/known-issues.md.
//
// A test sets its case up as usual, so a failure of the setup still fails it, and wraps only the
// assertions that the bug breaks:
//
//	knownbug.ExpectFailure(t, "ID", func(t require.TestingT) { require.Equal(t, expected, actual) })
//
// With BLINDFS_FAIL_KNOWN_BUGS=1, those assertions fail the test.
package knownbug

import (
	"fmt"
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

const strictVariable = "BLINDFS_FAIL_KNOWN_BUGS"

// Reporter is the part of testing.TB that this package uses.
type Reporter interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// ExpectFailure runs check, and fails the test if check passes.
func ExpectFailure(t Reporter, bugID string, check func(t require.TestingT)) {
	t.Helper()
	if !runCheck(t, bugID, check) && os.Getenv(strictVariable) == "" {
		t.Errorf("known bug %s did not show; if it is fixed, remove this marker and its line in docs/known-issues.md", bugID)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some runs: check may pass.
func ExpectIntermittentFailure(t Reporter, bugID string, check func(t require.TestingT)) {
	t.Helper()
	if !runCheck(t, bugID, check) {
		t.Logf("known bug %s did not show in this run", bugID)
	}
}

func runCheck(t Reporter, bugID string, check func(t require.TestingT)) (hasFailed bool) {
	t.Helper()
	var recorder failureRecorder
	recorder.run(check)
	if len(recorder.failures) == 0 {
		return false
	}
	report := t.Logf
	if os.Getenv(strictVariable) != "" {
		report = t.Errorf
	}
	report("known bug %s: %s", bugID, strings.Join(recorder.failures, "\n"))
	return true
}

// failureRecorder collects the failed assertions of one goroutine.
type failureRecorder struct{ failures []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { panic(r) }

func (r *failureRecorder) run(check func(t require.TestingT)) {
	defer func() {
		if value := recover(); value != nil && value != r {
			panic(value)
		}
	}()
	check(r)
}
