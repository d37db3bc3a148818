package caller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceEnvironmentDecidesWhetherAMountStarts(t *testing.T) {
	for _, test := range []struct {
		environment   traceEnvironment
		allowOther    bool
		expectedCause string
	}{
		{traceEnvironment{}, false, ""},
		{traceEnvironment{yamaScope: 2, hasCapability: true, overridesFileModes: true, hasCapableRootParent: true}, true, ""},
		{traceEnvironment{hasCapability: true}, false, ""},
		{traceEnvironment{hasCapability: true}, true, "mount as root"},
		{traceEnvironment{yamaScope: 1}, false, "ptrace_scope is not 0"},
		{traceEnvironment{yamaScope: 3, hasCapability: true}, false, "ptrace_scope is 3"},
		{traceEnvironment{overridesFileModes: true}, true, "--allow-other admits other users and it lacks CAP_SYS_PTRACE"},
		{traceEnvironment{hasCapableRootParent: true}, false, "root's other processes"},
	} {
		err := test.environment.checkOptions(test.allowOther)
		if test.expectedCause == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedCause)
		}
	}
}
