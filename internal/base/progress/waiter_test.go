package progress

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// All the calls that select on one channel would contend for its lock.
func TestWaiterSelectsOnNoChannelOfLongLivedContext(t *testing.T) {
	parent, cancelParent := context.WithCancel(t.Context())
	defer cancelParent()
	waiter := NewWaiter()
	defer waiter.Close()
	for range minWatchedWaitCount {
		ctx, cancel := WithTimeout(parent, time.Hour)
		waiter.Signal()
		waiter.Wait(ctx, time.Time{})
		cancel()
	}
	require.Equal(t, parent.Done(), waiter.watched)
	require.Nil(t, waiter.watchContext(parent))
	cancelParent()
	<-waiter.events
}
