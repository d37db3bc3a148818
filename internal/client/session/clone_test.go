package session_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A clone reuses its original's operation IDs. Neither may take the other's outcome for its own.
func TestClonedClientsAppendConcurrently(t *testing.T) {
	const appendCount = 20
	for _, cloneDelay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond, time.Second} {
		t.Run(cloneDelay.String(), func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				clients := []*client.Client{cluster.Dial("original", nil), cluster.Dial("clone", nil)}
				volumes := make([]*client.Volume, len(clients))
				for index, dialed := range clients {
					var err error
					volumes[index], err = dialed.OpenVolume(t.Context(), simcluster.VolumeName)
					require.NoError(t, err)
				}
				file := clienttest.CreateFile(t, volumes[0], nil)
				session.CloneSession(clients[1].Client, clients[0].Client)
				cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})

				var acknowledged sync.Map
				var unknownCount atomic.Int32
				var appending sync.WaitGroup
				for index, volume := range volumes {
					appending.Go(func() {
						time.Sleep(time.Duration(index) * cloneDelay)
						for sequence := range appendCount {
							record := fmt.Sprintf("client %d record %d\n", index, sequence)
							if offset, err := volume.Append(t.Context(), file, []byte(record)); err == nil {
								acknowledged.Store(record, int(offset))
							} else if assert.ErrorIs(t, err, errcode.OutcomeUnknown) {
								unknownCount.Add(1)
							}
						}
					})
				}
				appending.Wait()
				require.LessOrEqual(t, unknownCount.Load(), int32(len(clients)), "each client opens its own session after one error")
				contents := string(clienttest.ReadFile(t, cluster.OpenVolume("reader"), file))
				for record := range strings.Lines(contents) {
					require.Equal(t, 1, strings.Count(contents, record), record)
				}
				for record, offset := range acknowledged.Range {
					require.Equal(t, offset, strings.Index(contents, record.(string)), record)
				}
			})
		})
	}
}
