package simulation

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The partition outlasts the session timeout, and each of the three servers leads some group.
func TestCallsProceedPastUnreachableLeader(t *testing.T) {
	const roundCount = 100
	writers := []string{"client1", "client2", "client3"}
	for name, hosts := range map[string][]string{
		"one client": writers[:1], "all clients": writers, "storage servers": {"storage1", "storage2", "storage3", "storage4"},
	} {
		for _, leader := range []string{"meta1", "meta2", "meta3"} {
			t.Run(name+"/"+leader, func(t *testing.T) {
				t.Parallel()
				simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
					cluster.Net.SetFaults(baseNetwork)
					ctx, reader := t.Context(), cluster.OpenVolume("reader")
					log := createFile(t, reader, "log", nil)
					time.AfterFunc(2*time.Second, func() { cluster.Net.Partition(hosts, []string{leader}) })
					var running sync.WaitGroup
					for _, host := range writers {
						volume := cluster.OpenVolume(host)
						running.Go(func() {
							for round := range roundCount {
								start := time.Now()
								assert.NoError(t, getError(volume.Append(ctx, log, []byte("x"))))
								assert.NoError(t, getError(volume.Create(ctx, format.RootID, fmt.Sprint(host, "-", round), client.NewInode{Data: []byte("x")})))
								assert.Less(t, time.Since(start), 1200*time.Millisecond, "%s, round %d", host, round)
								if d := time.Since(start); d > 300*time.Millisecond { fmt.Println("SLOW", d.Milliseconds(), round, name) }
								time.Sleep(200 * time.Millisecond)
							}
						})
					}
					running.Wait()
					requireContents(t, reader, log, bytes.Repeat([]byte("x"), len(writers)*roundCount))
					waitUntilHealthy(t, cluster.Dial("monitor", nil).Meta())
				})
			})
		}
	}
}

func TestForwardedCallsAreAuthorized(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("operator", nil)
		member, _ := cluster.AddMember(administrator, simcluster.VolumeName, "member", wire.Role_READER)
		for _, leader := range cluster.Meta {
			cluster.Net.Heal()
			cluster.Net.Partition([]string{"member", "operator"}, []string{leader.Name})
			session, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.OpenSession, &wire.Empty{})
			require.NoError(t, err)
			request := &wire.SessionRequest{Id: session.Id}
			require.ErrorIs(t, getError(metaclient.Call(ctx, member.Meta(), format.ClusterGroup, wire.RenewSession, request)), errcode.PermissionDenied)
			require.NoError(t, getError(metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.RenewSession, request)))
		}
	})
}
