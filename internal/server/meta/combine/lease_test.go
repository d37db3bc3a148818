package combine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchLimitFollowsTheLinkAndNotTheLeader(t *testing.T) {
	const batchBytes = 1 << 20
	for name, test := range map[string]struct {
		leaseDuration, proposalDuration time.Duration
		expectedLimit                   int64
	}{
		"fast link":                       {100 * time.Millisecond, time.Millisecond, 2 * batchBytes},
		"link at its limit":               {400 * time.Millisecond, time.Millisecond, batchBytes},
		"slow link":                       {700 * time.Millisecond, time.Millisecond, batchBytes / 2},
		"overloaded leader":               {700 * time.Millisecond, 200 * time.Millisecond, 2 * batchBytes},
		"slow link and overloaded leader": {1200 * time.Millisecond, 200 * time.Millisecond, batchBytes / 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := &queue{batchByteLimit: batchBytes}
				committed := &lease{grantedAt: time.Now(), batch: make([]*entry, 1), batchBytes: batchBytes, duration: test.leaseDuration}
				time.Sleep(test.leaseDuration + test.proposalDuration)
				q.recordCommit(committed)
				require.Equal(t, test.expectedLimit, q.batchByteLimit)
			})
		})
	}
}
