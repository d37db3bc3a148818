package smb_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

func (l *laptop) reconnect() *laptop {
	connected, err := l.Reconnect(l.listener.dial(), credential, shareName)
	require.NoError(l.t, err)
	return &laptop{connected, l.t, l.listener}
}

// sendPendingOverwrite returns once an open that would empty path is pending.
func (l *laptop) sendPendingOverwrite(path string) {
	require.NoError(l.t, l.Send(smbclient.NewCreateRequest(winfs.OpenRequest{Path: path, Access: readWrite, ShareMode: winfs.ShareAll, Disposition: winfs.OverwriteIf})))
	responses, err := l.ReadResponses(nil)
	require.NoError(l.t, err)
	require.Empty(l.t, responses)
}

func TestAbandonedOpenChangesNothing(t *testing.T) {
	for name, abandon := range map[string]func(*laptop){
		"closed":   func(l *laptop) { require.NoError(l.t, l.Close()) },
		"replaced": func(l *laptop) { l.reconnect() },
		"logged off": func(l *laptop) {
			require.NoError(l.t, l.Send(smbclient.Request{Command: message.Logoff, Body: message.Encode(message.EmptyBody{StructureSize: 4})}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
				bob.writeFile("brief", "old")
				cluster.Net.Isolate("alice")
				alice.sendPendingOverwrite("brief")
				abandon(alice)
				bob.writeFile("brief", "new")
				cluster.Net.Heal()
				time.Sleep(time.Minute)
				require.Equal(t, "new", bob.readFile("brief"))
				require.Equal(t, "new", alice.connectAgain().readFile("brief"))
			})
		})
	}
}

// The outage begins at each step of the open in turn.
func TestOpenFollowsRequestsAndClosesOfEndedConnection(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		for step := range 12 {
			path := fmt.Sprint("brief", step)
			bob.writeFile(path, "old")
			require.NoError(t, alice.Send(smbclient.NewCreateRequest(winfs.OpenRequest{Path: path, Access: readWrite, Disposition: winfs.OverwriteIf})))
			time.Sleep(time.Duration(step) * 300 * time.Microsecond)
			cluster.Net.Isolate("alice")
			time.Sleep(3 * time.Second)
			require.NoError(t, alice.Close())
			time.AfterFunc(time.Second, cluster.Net.Heal)
			alice = alice.connectAgain()
			alice.writeFile(path, "new")
			time.Sleep(10 * time.Second)
			require.NoError(t, bob.tryOpen(path, readWrite, 0))
			require.Equal(t, "new", bob.readFile(path))
		}
	})
}

func TestReconnectionClosesHandlesOfPreviousSession(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		alice.openFile("brief", readWrite, 0)
		require.Equal(t, ntstatus.SharingViolation, alice.connectAgain().tryOpen("brief", readWrite, 0))
		require.NoError(t, alice.reconnect().tryOpen("brief", readWrite, 0))
	})
}

func TestAnonymousConnectionsExcludeNobody(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		var sockets []net.Conn
		for range 300 {
			sockets = append(sockets, alice.listener.dial())
			time.Sleep(time.Millisecond)
		}
		alice.connectAgain().writeFile("brief", "text")
		require.Equal(t, "text", alice.readFile("brief"))
		_, err := sockets[0].Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestSessionOfEarlierServerNamesNoOther(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		file := alice.openFile("brief", readWrite, 0)
		_, err := bob.Reconnect(alice.listener.dial(), credential, shareName)
		require.NoError(t, err)
		require.NoError(t, file.Write(0, []byte("text")))
	})
}
