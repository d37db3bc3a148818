package combine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/wire"
)

func TestLeaseTimeoutFollowsLateCombiners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := NewCoordinator(content.Shard{}, nil), content.FileKey{Volume: 1, File: format.RootID}
		// commitAfter reports whether a combiner that takes delay may still commit its batch.
		commitAfter := func(delay time.Duration) bool {
			member := &entry{request: &wire.SubmitRequest{Queued: &wire.QueuedOperation{Operation: &wire.OperationID{Session: 1}}}}
			granted := &lease{batch: []*entry{member}}
			c.updateQueue(key, true, func(q *queue) { q.startLease(granted) })
			time.Sleep(delay)
			_, isAdmitted := c.Admit(key, &wire.CommitRequest{Lease: granted.id, Combined: []*wire.CombinedOperation{{Operation: member.request.Queued.Operation}}})
			c.Reset()
			return isAdmitted
		}
		require.False(t, commitAfter(3*time.Second))
		require.False(t, commitAfter(3*time.Second))
		require.True(t, commitAfter(3*time.Second))
		require.True(t, commitAfter(3*time.Second))
		require.True(t, commitAfter(time.Millisecond))
		require.False(t, commitAfter(LeaseTimeout+time.Millisecond))
		for range 10 {
			require.False(t, commitAfter(maxLeaseTimeout+time.Millisecond))
		}
	})
}
