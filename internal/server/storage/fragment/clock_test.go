package fragment

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestClockJumpDoesNotDelayGarbageCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		offset.Store(int64(365 * 24 * time.Hour))
		s := openStore(t, vfs.NewMem(), func(options *Options) {
			options.MaxGarbageAge = time.Hour
			options.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		})
		orphan, deleted := newRange(1, 0, 20), newRange(2, 0, 1)
		mustPut(t, s, orphan, deleted)
		mustApply(t, s, Delete, deleted)
		time.Sleep(10 * time.Minute)
		require.True(t, isOnDisk(t, s, deleted))

		offset.Store(0)
		unconfirmed, err := s.ListUnconfirmed(nil, time.Now(), 10)
		require.NoError(t, err)
		require.Len(t, unconfirmed, 1)
		time.Sleep(2 * time.Hour)
		require.False(t, isOnDisk(t, s, deleted))
	})
}
