package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type countingReporter struct{ errorCount int }

func (r *countingReporter) Helper()               {}
func (r *countingReporter) Logf(string, ...any)   {}
func (r *countingReporter) Errorf(string, ...any) { r.errorCount++ }

func TestMarkersDecideTheResult(t *testing.T) {
	for _, test := range []struct {
		name                         string
		marker                       func(Reporter, string, func(require.TestingT))
		strictValue                  string
		checkPasses, isErrorExpected bool
	}{
		{"failing", ExpectFailure, "", false, false},
		{"passing", ExpectFailure, "", true, true},
		{"strict failing", ExpectFailure, "1", false, true},
		{"strict passing", ExpectFailure, "1", true, false},
		{"intermittent failing", ExpectIntermittentFailure, "", false, false},
		{"intermittent passing", ExpectIntermittentFailure, "", true, false},
		{"strict intermittent failing", ExpectIntermittentFailure, "1", false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv(strictVariable, test.strictValue)
			var reporter countingReporter
			test.marker(&reporter, "example1", func(t require.TestingT) { require.True(t, test.checkPasses) })
			require.Equal(t, test.isErrorExpected, reporter.errorCount > 0)
		})
	}
}

func TestPanicIsNotAnExpectedFailure(t *testing.T) {
	require.PanicsWithValue(t, "unrelated", func() {
		runCheck(&countingReporter{}, "example1", func(require.TestingT) { panic("unrelated") })
	})
}
