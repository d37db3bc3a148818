package smb_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// callCompound opens a file, writes data and closes it in one frame, and returns the statuses.
func callCompound(t *testing.T, l *laptop, disposition winfs.Disposition, data string) (statuses []ntstatus.Status) {
	write := message.WriteRequest{StructureSize: 49, DataOffset: message.EndOf[message.WriteRequest](), Length: uint32(len(data)), FileID: message.RelatedFileID}
	responses, err := l.CallRelated(
		smbclient.NewCreateRequest(winfs.OpenRequest{Path: "file", Access: readWrite, Disposition: disposition}),
		smbclient.Request{Command: message.Write, Body: message.Encode(write, []byte(data))},
		smbclient.Request{Command: message.Close, Body: message.Encode(message.HandleRequest{StructureSize: 24, FileID: message.RelatedFileID})},
	)
	require.NoError(t, err)
	for _, response := range responses {
		statuses = append(statuses, response.Status)
	}
	return statuses
}

func TestCompoundPassesOnHandleOrFailure(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		missing := ntstatus.ObjectNameNotFound
		require.Equal(t, []ntstatus.Status{missing, missing, missing}, callCompound(t, alice, winfs.Open, "one"))
		require.Equal(t, make([]ntstatus.Status, 3), callCompound(t, alice, winfs.Create, "two"))
		require.Equal(t, "two", bob.readFile("file"))
	})
}

func TestRequestIsPendingThroughOutage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		cluster.Net.Isolate("alice")
		time.AfterFunc(5*time.Minute, cluster.Net.Heal)
		require.Equal(t, make([]ntstatus.Status, 3), callCompound(t, alice, winfs.Create, "text"))
		require.Positive(t, alice.InterimCount)
		require.Equal(t, "text", bob.readFile("file"))
	})
}

func TestOnlyPasswordHolderHasAccess(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		for _, wrong := range []ntlm.Credential{{User: credential.User, Password: "other"}, {User: "other", Password: credential.Password}, {}} {
			_, err := smbclient.Connect(alice.listener.dial(), wrong, shareName)
			require.Equal(t, ntstatus.LogonFailure, err)
		}
		_, err := smbclient.Connect(alice.listener.dial(), credential, "other")
		require.Equal(t, ntstatus.BadNetworkName, err)

		creation := winfs.OpenRequest{Path: "file", Access: readWrite, Disposition: winfs.Create}
		alice.Signer = nil
		_, err = alice.Open(creation)
		require.Equal(t, ntstatus.AccessDenied, err)
		alice.Signer = bob.Signer
		_, err = alice.Open(creation)
		require.ErrorContains(t, err, "status 0xc0000022")
		require.Equal(t, ntstatus.ObjectNameNotFound, bob.tryOpen("file", readWrite, 0))
	})
}

func TestConnectionEndsAfterViolationOrSilence(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		echo := message.Encode(message.Header{ProtocolID: message.ProtocolID, StructureSize: message.HeaderSize, Command: message.Echo}, message.EmptyBody{StructureSize: 4})
		for _, input := range []string{"", "\x00\x10\x00\x00", "\x00\x00\x00\x44" + string(echo), "\x00\x00\x00\x05\xffSMBr"} {
			socket, start := alice.listener.dial(), time.Now()
			_, _ = socket.Write([]byte(input))
			output, err := io.ReadAll(socket)
			require.NoError(t, err)
			require.Empty(t, output)
			require.Equal(t, input == "", time.Since(start) > time.Second)
		}
	})
}

func TestLegacyGreetingGetsWildcardDialect(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, _ *laptop) {
		socket, greeting := alice.listener.dial(), message.Encode([]byte("\xffSMBr"), [30]byte{}, []byte("\x02NT LM 0.12\x00\x02SMB 2.002\x00\x02SMB 2.???\x00"))
		_, err := socket.Write(append([]byte{0, 0, 0, byte(len(greeting))}, greeting...))
		require.NoError(t, err)
		frame, err := message.ReadFrame(socket, 1<<10)
		require.NoError(t, err)
		response, err := message.Decode[message.NegotiateResponse](frame[message.HeaderSize:])
		require.NoError(t, err)
		require.Equal(t, message.DialectWildcard, response.DialectRevision)
	})
}
