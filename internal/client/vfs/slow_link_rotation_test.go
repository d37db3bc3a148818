package vfs_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// Each copy takes seconds to upload, so the refusals of its old key epoch arrive far apart.
func TestSlowUploadSurvivesRevocationOfAnotherMember(t *testing.T) {
	for _, megabits := range []int64{2, 3, 5} {
		var receivedFragments sync.Map
		observeRequest := func(server *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			if put, ok := request.(*wire.PutRequest); ok && put.Range.BlockCount > 1 {
				_, isRepeated := receivedFragments.Swap(fmt.Sprintf("%s %x %d", server.Name, put.Range.WriteId, put.Range.FirstBlock), true)
				assert.False(t, isRepeated, "%s has received a fragment twice at %d Mbit/s", server.Name, megabits)
			}
		}
		simcluster.Run(t, simcluster.Options{MetaCount: 1, Observe: observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
			l, administrator := openLaptop(t, cluster, megabits, time.Millisecond), cluster.Dial("administrator", nil)
			cluster.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
			revocation, data := make(chan error, 1), clienttest.NewRandomBytes(1, 2<<20)
			time.AfterFunc(time.Second, func() { revocation <- administrator.Revoke(t.Context(), simcluster.VolumeName, "alice", "") })
			require.NoError(t, l.WriteFile(t.Context(), "/file", data, 0o644))
			require.NoError(t, <-revocation)
			stored, err := l.ReadFile(t.Context(), "/file")
			require.NoError(t, err)
			require.Equal(t, data, stored)
		})
	}
}
