package simulation

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The partition outlasts the session timeout, and each of the three servers leads some group.
func TestCallsProceedPastUnreachableLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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
								assert.NoError(t, getError(volume.Create(ctx, format.RootID, fmt.Sprint(host, "-", round), namespace.NewInode{Data: []byte("x")})))
								assert.Less(t, time.Since(start), 1200*time.Millisecond, "%s, round %d", host, round)
								time.Sleep(200 * time.Millisecond)
							}
						})
					}
					running.Wait()
					requireContents(t, reader, log, bytes.Repeat([]byte("x"), len(writers)*roundCount))
					info, err := cluster.Dial("monitor", nil).Meta().GetCluster(ctx)
					require.NoError(t, err)
					for _, server := range info.Placement.Servers {
						require.False(t, server.Down, server.Name)
					}
				})
			})
		}
	}
}

// The cluster is healthy, but the reset of the client's connection to the leader's previous process waits
// behind a delayed frame. Seed 106507 found this.
func TestCallProceedsBeforeResetArrives(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("meta", index+1), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, leader := t.Context(), cluster.Meta[index]
				writer := cluster.Dial("writer", func(config *client.Config) { config.Timeout = 2 * time.Second })
				volume, err := writer.OpenVolume(ctx, simcluster.VolumeName)
				require.NoError(t, err)
				file := createFile(t, volume, "file", nil)

				cluster.Net.SetHostFaults("writer", simnet.Faults{DuplicationRate: 1, ReorderDelay: time.Hour})
				require.NoError(t, getError(volume.Append(ctx, file, []byte("a"))))
				cluster.Net.SetHostFaults("writer", simnet.Faults{})
				leader.Crash()
				leader.Start()
				time.Sleep(10 * time.Second) // It takes its groups back.

				require.NoError(t, getError(volume.Append(ctx, file, []byte("b"))))
				requireContents(t, volume, file, []byte("ab"))
			})
		})
	}
}

func TestForwardedCallsAreAuthorized(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		administrator := cluster.Dial("operator", nil)
		member, _ := cluster.AddMember(administrator, simcluster.VolumeName, "member", wire.Role_READER)
		for _, leader := range cluster.Meta {
			cluster.Net.Heal()
			cluster.Net.Partition([]string{"member", "operator"}, []string{leader.Name})
			session, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{})
			require.NoError(t, err)
			request := &wire.SessionRequest{Id: session.Id}
			require.ErrorIs(t, getError(metaclient.Call(ctx, member.Meta(), format.ClusterGroup, wire.RenewSession, request)), errcode.PermissionDenied)
			require.NoError(t, getError(metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.RenewSession, request)))
		}
	})
}
