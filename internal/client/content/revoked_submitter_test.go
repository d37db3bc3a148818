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
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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
