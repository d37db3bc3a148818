package content_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// batchDelay holds up a combiner's commit while the first sealed operation of one caller is queued or in that commit.
type batchDelay struct {
	submitter atomic.Pointer[rpc.Peer]
	isGranted bool
	operation atomic.Pointer[wire.OperationID]
	// commit receives the request that is held until resumed is closed.
	commit           chan *wire.CommitRequest
	started, resumed chan struct{}
	hasStarted       atomic.Bool
}

func (d *batchDelay) observeRequest(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
	switch request := request.(type) {
	case *wire.SubmitRequest:
		submitter := d.submitter.Load()
		if submitter != nil && caller == *submitter && request.Queued.CombinerId != 0 && d.operation.CompareAndSwap(nil, request.Queued.Operation) && !d.isGranted {
			<-d.started
		}
	case *wire.CommitRequest:
		operation := d.operation.Load()
		isMatch := func(combined *wire.CombinedOperation) bool {
			return !d.isGranted || combined.Operation.Session == operation.Session
		}
		if operation != nil && slices.ContainsFunc(request.Combined, isMatch) && !d.hasStarted.Swap(true) {
			close(d.started)
			d.commit <- request
			<-d.resumed
		}
	}
}

type revocationScenario struct {
	*testing.T
	cluster       *simcluster.Cluster
	administrator *client.Client
}

// openAsWriter adds a member, whose device presents an administrator's certificate unless hasMemberCertificate is set.
func (s revocationScenario) openAsWriter(name string, hasMemberCertificate bool) (*client.Volume, rpc.Peer) {
	_, config := s.cluster.AddMember(s.administrator, simcluster.VolumeName, name, wire.Role_WRITER)
	key, peer := config.Identity.VerifyingKey(), rpc.Peer{Role: rpc.RoleClient, Name: name}
	if hasMemberCertificate {
		peer = rpc.NewMemberPeer(key[:])
	}
	config.Network = s.cluster.Net.NewHost(name+"-laptop", peer)
	volume, err := s.cluster.Dial(name+"-default", func(dialed *client.Config) { *dialed = config }).OpenVolume(s.Context(), simcluster.VolumeName)
	require.NoError(s, err)
	return volume, peer
}

func (s revocationScenario) revokeMember() error {
	return s.administrator.Revoke(s.Context(), simcluster.VolumeName, "alice", "")
}

func (s revocationScenario) demoteMember() error {
	return s.administrator.SetRole(s.Context(), simcluster.VolumeName, "alice", "", wire.Role_READER)
}

func (s revocationScenario) revokeAdministrator() error {
	_, err := session.CallCluster(s.Context(), s.administrator.Client, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "alice"})
	return err
}

func TestQueuedTruncateDoesNotFollowRevocation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, test := range map[string]struct {
		revokeAccess         func(revocationScenario) error
		hasMemberCertificate bool
	}{
		"member":                  {revocationScenario.revokeMember, true},
		"demotion":                {revocationScenario.demoteMember, true},
		"device of administrator": {revocationScenario.revokeMember, false},
		"administrator":           {revocationScenario.revokeAdministrator, false},
	} {
		for _, stage := range []string{"waiting", "granted", "relayed"} {
			t.Run(name+"/"+stage, func(t *testing.T) {
				t.Parallel()
				delay := &batchDelay{isGranted: stage != "waiting"}
				options := simcluster.Options{Observe: delay.observeRequest, AreClientsDistant: stage == "relayed"}
				simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
					delay.commit, delay.started, delay.resumed = make(chan *wire.CommitRequest, 1), make(chan struct{}), make(chan struct{})
					resumeCommit := sync.OnceFunc(func() { close(delay.resumed) })
					defer resumeCommit()
					s, reader := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}, cluster.OpenVolume("reader")
					file := clienttest.CreateFile(t, reader, nil)
					alice, peer := s.openAsWriter("alice", test.hasMemberCertificate)
					var remaining []*client.Volume
					for index := range 4 {
						volume, _ := s.openAsWriter(fmt.Sprint("member", index), index%2 == 0)
						cluster.Net.SetHostFaults(fmt.Sprint("member", index, "-laptop"), newRoundTrip(4*time.Millisecond))
						remaining = append(remaining, volume)
					}
					a := startAppendersOn(t, remaining, file)
					delay.submitter.Store(&peer)
					result := make(chan error, 1)
					go func() { result <- alice.Truncate(t.Context(), file, 0) }()
					require.Equal(t, stage == "relayed", len((<-delay.commit).SealedBlocks) > 0)
					time.Sleep(time.Millisecond)
					cluster.Net.Isolate("alice-laptop") // Her client would abort the operation.

					start := time.Now()
					require.NoError(t, test.revokeAccess(s))
					require.Less(t, time.Since(start), time.Second/2, "the combiner's lease must outlast the revocation")
					resumeCommit()
					time.Sleep(time.Second / 2)
					a.stop()
					a.requireExactly(t, clienttest.ReadFile(t, reader, file))
					require.Less(t, a.longestWait, time.Second)
					cluster.Net.Heal()
					require.Error(t, <-result)
					a.requireExactly(t, clienttest.ReadFile(t, reader, file))
				})
			})
		}
	}
}

// The appenders have administrators' certificates, so each role change returns their operations to them.
func TestRepeatedRoleChangesFailNoAppend(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator, reader := cluster.Dial("administrator", nil), cluster.OpenVolume("reader")
		cluster.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		file := clienttest.CreateFile(t, reader, nil)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		a := startAppenders(t, cluster, file, slowAppenderCount)
		for index := range 20 {
			time.Sleep(time.Duration(14*index) * time.Millisecond)
			require.NoError(t, administrator.SetRole(t.Context(), simcluster.VolumeName, "alice", "", []wire.Role{wire.Role_READER, wire.Role_WRITER}[index%2]))
		}
		a.stop()
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
		t.Log("longest append:", a.longestWait)
	})
}

// The revocation of an administrator starts no key epoch, so no fence refuses the commit.
func TestWriteBehindRecallDoesNotFollowRevocation(t *testing.T) {
	for writerName, expected := range map[string]string{"alice": "old", "bob": "new"} {
		simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
			s, holder := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}, cluster.OpenVolume("holder")
			writer, _ := s.openAsWriter(writerName, false)
			file := clienttest.CreateFile(t, writer, []byte("old"))
			clienttest.EnableReadLeases(holder)
			for range 5 {
				time.Sleep(time.Second)
				_, err := holder.ReadAt(t.Context(), file, make([]byte, 1), 0)
				require.NoError(t, err)
			}
			cluster.Net.Isolate("holder")
			result := make(chan error, 1)
			go func() { result <- writer.WriteAt(t.Context(), file, []byte("new"), 0) }()
			time.Sleep(100 * time.Millisecond)

			require.Empty(t, result, "the commit must wait for the recall")
			cluster.Net.Isolate("alice-laptop") // Her client would abort the operation.
			require.NoError(t, s.revokeAdministrator())
			time.Sleep(10 * time.Second)
			cluster.Net.Heal()
			err := <-result
			require.Equal(t, expected, string(clienttest.ReadFile(t, cluster.OpenVolume("reader"), file)))
			require.Equal(t, expected == "new", err == nil, "error: %v", err)
		})
	}
}

// requireNoChangeAfterRevocation starts the change that prepare returns, and revokes alice after delay.
// Her change must not apply after the revocation has returned, and another client's must succeed.
func requireNoChangeAfterRevocation(t *testing.T, options simcluster.Options, delay time.Duration,
	prepare func(s revocationScenario, writer, reader *client.Volume) (change func() error, isApplied func() bool),
) {
	for name, c := range map[string]struct {
		writerName           string
		revokeAccess         func(revocationScenario) error
		hasMemberCertificate bool
	}{
		"member":              {"alice", revocationScenario.revokeMember, true},
		"administrator":       {"alice", revocationScenario.revokeAdministrator, false},
		"other administrator": {"bob", revocationScenario.revokeAdministrator, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				s := revocationScenario{t, cluster, cluster.Dial("administrator", nil)}
				writer, _ := s.openAsWriter(c.writerName, c.hasMemberCertificate)
				change, isApplied := prepare(s, writer, cluster.OpenVolume("reader"))
				result := make(chan error, 1)
				go func() { result <- change() }()
				time.Sleep(delay)
				require.Empty(t, result, "the change must wait on the server")
				cluster.Net.Isolate("alice-laptop") // Her client would abort the operation.
				require.NoError(t, c.revokeAccess(s))
				wasApplied := isApplied()
				require.True(t, !wasApplied || c.hasMemberCertificate, "only a revocation that waits for the key epoch fence may outlast the change")
				time.Sleep(10 * time.Second)
				cluster.Net.Heal()
				if err := <-result; c.writerName == "bob" {
					require.NoError(t, err)
				}
				require.Equal(t, wasApplied || c.writerName == "bob", isApplied())
			})
		})
	}
}

func TestRelayedWriteDoesNotFollowRevocation(t *testing.T) {
	requireNoChangeAfterRevocation(t, simcluster.Options{AreClientsDistant: true}, 100*time.Millisecond, func(s revocationScenario, writer, reader *client.Volume) (func() error, func() bool) {
		file := clienttest.CreateFile(s.T, writer, []byte("old"))
		for _, node := range s.cluster.Storage {
			node.SetSyncDelay(200 * time.Millisecond)
		}
		return func() error { return writer.WriteAt(s.Context(), file, []byte("new"), 0) },
			func() bool { return string(clienttest.ReadFile(s.T, reader, file)) == "new" }
	})
}

// If the broken link is the one to the shard's leader, the request arrives on a proxy's connection.
func TestUnlinkBehindRecallDoesNotFollowRevocation(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, unreachable := range []string{"meta1", "meta2", "meta3"} {
		t.Run(unreachable, func(t *testing.T) {
			requireNoChangeAfterRevocation(t, simcluster.Options{}, 800*time.Millisecond, func(s revocationScenario, writer, reader *client.Volume) (func() error, func() bool) {
				holder := s.cluster.OpenVolume("holder")
				s.cluster.Net.Partition([]string{"alice-laptop", "bob-laptop"}, []string{unreachable})
				file := clienttest.CreateFile(s.T, writer, nil)
				_, err := writer.Link(s.Context(), file, format.RootID, "link", false)
				require.NoError(s, err)
				clienttest.EnableReadLeases(holder)
				for range 5 {
					time.Sleep(time.Second)
					for _, volume := range []*client.Volume{writer, holder} {
						_, err := volume.Stat(s.Context(), file)
						require.NoError(s, err)
					}
				}
				s.cluster.Net.Isolate("holder")
				return func() error { return writer.Unlink(s.Context(), format.RootID, "link") }, func() bool {
					_, err := reader.Lookup(s.Context(), format.RootID, "link")
					if err != nil {
						require.ErrorIs(s, err, errcode.NotFound)
					}
					return err != nil
				}
			})
		})
	}
}
