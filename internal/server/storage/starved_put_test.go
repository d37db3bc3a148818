package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The long DeletionDelay stands for overwriters that refill the deletion queue, and take all the space that it frees.
func TestPutDoesNotTimeOutWhileTemporaryShortageLasts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	configure := func(c *testCluster) {
		c.storageConfig.CapacityBytes, c.storageConfig.SegmentSize, c.storageConfig.DeletionDelay = 8<<20, 0, time.Hour
	}
	runCluster(t, 3, configure, func(c *testCluster) {
		file := c.createFile(0)
		for {
			put := c.newPut(file, 0, 64)
			if err := errors.Join(c.sendPut(put, "s0"), c.sendPut(put, "s1"), c.sendPut(put, "s2")); err != nil {
				break
			}
			require.NoError(c, c.commitPut(put))
		}

		_, err := c.replicas.Put(c.newContext(), c.newPut(file, 0, format.FragmentBlocks))
		knownbug.ExpectFailure(c, "full1", func(t require.TestingT) {
			require.True(t, err == nil || errors.Is(err, errcode.NoSpace), "expected success or NoSpace, got %v", err)
		})
	})
}
