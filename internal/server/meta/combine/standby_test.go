package combine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestStandbyYieldsOnlyToAFasterRival(t *testing.T) {
	newClient := func(roundTripMs uint32) *entry {
		return &entry{request: &wire.SubmitRequest{RoundTripUs: 1000 * roundTripMs}}
	}
	for name, test := range map[string]struct {
		standbyRoundTripMs              uint32
		batchDuration, proposalDuration time.Duration
		expected                        bool
	}{
		"equal":           {3, 50 * time.Millisecond, time.Millisecond, true},
		"distant standby": {30, 50 * time.Millisecond, 60 * time.Millisecond, false},
		"slow link":       {3, 600 * time.Millisecond, time.Millisecond, false},
		"busy leader":     {3, 600 * time.Millisecond, 60 * time.Millisecond, true},
	} {
		q := &queue{standby: newClient(test.standbyRoundTripMs), batchDuration: test.batchDuration, proposalDuration: test.proposalDuration}
		require.Equal(t, test.expected, q.isStandbyFaster(newClient(3)), name)
	}
}
