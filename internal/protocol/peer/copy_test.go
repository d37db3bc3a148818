package peer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

func TestUploadIsCopiedOnlyIfTheLinkDoesNotExplainItsAge(t *testing.T) {
	const millisecond, never, copySize = time.Millisecond, time.Hour, 2 << 20
	for name, test := range map[string]struct {
		isWAN    bool
		copySize int
		// The server sends bytes until silenceAge, and has the request from arrivalAge on.
		silenceAge, arrivalAge time.Duration
		// A sample of peer.SampleTimeout fails.
		sampleDuration time.Duration
		expectedAge    time.Duration
	}{
		"silent server":                 {false, 0, 0, never, 0, 200 * millisecond},
		"slow upload on LAN":            {false, 0, never, never, 0, 200 * millisecond},
		"slow cheap upload on WAN":      {true, 0, never, never, 0, 5 * time.Second},
		"hung disk":                     {true, copySize, never, 100 * millisecond, 0, 200 * millisecond},
		"hung disk after a slow upload": {true, copySize, never, 2 * time.Second, 0, 4 * time.Second},
		"silent server on a fast link":  {true, copySize, 0, never, millisecond, 200 * millisecond},
		"silent server on a slow link":  {true, copySize, 0, never, 250 * millisecond, 2200 * millisecond},
		"slow server on a fast link":    {true, copySize, never, never, millisecond, 5050 * millisecond},
		"slow link":                     {true, copySize, never, never, 250 * millisecond, 16 * time.Second},
		"dead link":                     {true, copySize, 0, never, peer.SampleTimeout, 15300 * millisecond},
	} {
		status := peer.Status{RoundTrip: millisecond}
		upload := peer.NewUpload(startTime, status, test.copySize)
		var age time.Duration
		for action, sampleEndAge := peer.ContinueUpload, never; action != peer.SendCopies && age < time.Minute; {
			age += timing.ProbeInterval
			status.ReceivedBytes = int64(min(age, test.silenceAge))
			if age >= test.arrivalAge {
				status.AcknowledgedTime = startTime.Add(age)
			}
			if age >= sampleEndAge {
				upload.RecordSample(test.sampleDuration, test.sampleDuration == peer.SampleTimeout)
				sampleEndAge = never
			}
			if action = upload.RecordInterval(status, test.isWAN, 0); action == peer.SendSample {
				sampleEndAge = age + test.sampleDuration
			}
		}
		require.Equal(t, test.expectedAge, age, name)
	}
}

func TestDownloadIsCopiedOnlyIfItsServerMayBeSlow(t *testing.T) {
	now := startTime.Add(3 * time.Second)
	newSource := func(sendTime time.Time, pause time.Duration, receivedBytes int64) peer.Source {
		return peer.Source{Status: peer.Status{TransferTime: now.Add(-pause), ReceivedBytes: receivedBytes}, SendTime: sendTime}
	}
	moving, held := newSource(startTime, 0, 1000), newSource(startTime, 0, 1000)
	intermittent := newSource(startTime, time.Second, 1000)
	held.AcknowledgedTime = now
	for name, test := range map[string]struct {
		sources          []peer.Source
		hadRedundantCopy bool
		// expectedDelay is the time until the next step, or 0 if a copy is due.
		expectedDelay time.Duration
	}{
		"first copy":               {[]peer.Source{moving, {}}, false, 0},
		"second copy":              {[]peer.Source{intermittent, intermittent, {}}, false, time.Second},
		"known slow link":          {[]peer.Source{moving, {}}, true, timing.TransferPause},
		"paused transfer":          {[]peer.Source{newSource(startTime, timing.TransferPause, 1000), {}}, true, 0},
		"held request":             {[]peer.Source{held, {}}, true, 0},
		"others share the link":    {[]peer.Source{moving, newSource(time.Time{}, 0, 4000)}, false, timing.Tick},
		"others deliver much more": {[]peer.Source{moving, newSource(time.Time{}, 0, 4001)}, false, 0},
	} {
		link, schedule := new(peer.Link), timing.Schedule{Now: now}
		if test.hadRedundantCopy {
			link.RecordRedundantCopy(startTime, time.Second)
		}
		require.Equal(t, test.expectedDelay > 0, link.IsDownloadCopyRedundant(&schedule, test.sources), name)
		if test.expectedDelay > 0 {
			require.Equal(t, test.expectedDelay, schedule.WakeTime.Sub(now), name)
		}
	}
}
