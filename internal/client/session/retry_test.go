package session_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestKeylessCallRetriesOnlyAnUnreachableReplica(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		c := cluster.Dial("client", nil)
		for cause, expected := range map[error]time.Duration{
			replica.ErrReplicaUnreachable: session.DefaultTimeout,
			errcode.StaleKeyEpoch:         0,
			errcode.DataMissing:           0,
		} {
			start := time.Now() // The clock is simulated.
			require.ErrorIs(t, c.RunWithTimeout(t.Context(), func(context.Context) error { return cause }), cause)
			require.Equal(t, expected, time.Since(start), "cause %v", cause)
		}
	})
}
