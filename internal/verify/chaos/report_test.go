package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/history"
)

func TestOnlyAPausedClientsOwnCallsMayFailOrStall(t *testing.T) {
	start := time.Unix(1000, 0)
	makeCall := func(clientName string, delay, duration time.Duration, outcome history.Outcome) history.Operation {
		return history.Operation{Client: clientName, CallTime: start.Add(delay).UnixNano(), ReturnTime: start.Add(delay + duration).UnixNano(), Outcome: outcome}
	}
	faults := []Fault{
		{Role: roleClient, Kind: kindPause, Targets: []string{"client-1"}, Start: start, End: start.Add(time.Minute)},
		{Role: roleClient, Kind: kindKill, Targets: []string{"client-2"}, Start: start, End: start.Add(time.Minute)},
	}
	for _, test := range []struct {
		call     history.Operation
		expected string
	}{
		{makeCall("client-1-0", 0, time.Minute, history.Unknown), ""},
		{makeCall("client-3-0", 0, PromisedDelay, history.Succeeded), ""},
		{makeCall("client-10-0", 0, PromisedDelay+1, history.Succeeded), "delay"},
		{makeCall("client-1-0", 2*time.Minute, time.Second, history.Failed), "availability"},
		{makeCall("client-2-0", 0, time.Second, history.Unknown), "availability"},
	} {
		operations := []history.Operation{test.call}
		report := newReport(operations, faults)
		if report.checkCalls(operations, PromisedDelay, false); test.expected == "" {
			require.NoError(t, report.Err())
		} else {
			require.ErrorContains(t, report.Err(), test.expected)
		}
	}
}

func TestRunRefusesDirectoryInUse(t *testing.T) {
	_, err := Run(t.Context(), Options{Directory: ".", MetaCount: 3, StorageCount: 4, ClientCount: 2})
	require.ErrorIs(t, err, errcode.InvalidArgument)
	require.ErrorContains(t, err, "not empty")
}
