package httpserver

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnexpectedPanicEndsProcess(t *testing.T) {
	const childVariable = "HTTPSERVER_TEST_PANIC"
	requireRecoverable := func(value any) {
		handler := CrashOnPanic(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(value) }))
		require.PanicsWithValue(t, value, func() { handler.ServeHTTP(nil, nil) })
	}
	if os.Getenv(childVariable) != "" {
		requireRecoverable("defect")
		return
	}
	requireRecoverable(http.ErrAbortHandler)
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "panic: defect")
}
