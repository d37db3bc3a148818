package smb_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// FuzzRequest sends a signed request with any body, related to the open of a file, a directory, a stream or the list of volumes.
func FuzzRequest(f *testing.F) {
	id, name := message.RelatedFileID, message.EncodeText(`default\new`)
	for command, body := range map[message.Command][]byte{
		message.TreeConnect:    message.Encode(message.TreeConnectRequest{StructureSize: 9, PathOffset: 72, PathLength: uint16(len(name))}, name),
		message.Create:         smbclient.NewCreateRequest(winfs.OpenRequest{Path: `default\a:b`, Access: readWrite, SnapshotTime: time.Unix(1, 0)}).Body,
		message.Close:          message.Encode(message.HandleRequest{StructureSize: 24, Flags: 1, FileID: id}),
		message.Read:           message.Encode(message.ReadRequest{StructureSize: 49, Length: 9, FileID: id}),
		message.Write:          message.Encode(message.WriteRequest{StructureSize: 49, DataOffset: 112, Length: 4, FileID: id}, name),
		message.Lock:           message.Encode(message.LockRequest{StructureSize: 48, LockCount: 1, FileID: id}, message.LockElement{Length: 1, Flags: tryShared}),
		message.Ioctl:          message.Encode(message.IoctlRequest{StructureSize: 57, CtlCode: 0x00144064, Flags: 1, MaxOutputResponse: 99, FileID: id}),
		message.QueryDirectory: message.Encode(message.QueryDirectoryRequest{StructureSize: 33, FileInformationClass: 37, FileID: id, FileNameOffset: 96, FileNameLength: 2, OutputBufferLength: 999}, uint16('*')),
		message.QueryInfo:      message.Encode(message.QueryInfoRequest{StructureSize: 41, InfoType: 1, FileInfoClass: message.ClassAll, OutputBufferLength: 999, FileID: id}),
		message.SetInfo: message.Encode(message.SetInfoRequest{StructureSize: 33, InfoType: 1, FileInfoClass: message.ClassLink, BufferOffset: 96, BufferLength: 42, FileID: id},
			message.RenameInformation{FileNameLength: uint32(len(name))}, name),
	} {
		for target := range uint8(4) {
			f.Add(uint16(command), target, body)
		}
	}
	server := serveShare(f, winfs.NewShareOfAllVolumes(dialWithoutTimeout(simcluster.Start(f, simcluster.Options{MetaCount: 1}), "laptop").NewVolumeSet(nil)))
	f.Fuzz(func(t *testing.T, command uint16, target uint8, body []byte) {
		// The first three end the connection, and the last waits for a change.
		if slices.Contains([]message.Command{message.Negotiate, message.SessionSetup, message.Cancel, message.ChangeNotify}, message.Command(command)) || len(body) > 1<<16 {
			return
		}
		connection, err := smbclient.Connect(server.listener.dial(), credential, shareName)
		require.NoError(t, err)
		defer connection.Close()
		path := []string{`default\file`, "default", `default\file:stream`, ""}[target%4]
		open := smbclient.NewCreateRequest(winfs.OpenRequest{Path: path, Access: winfs.MaximumAllowed, ShareMode: winfs.ShareAll, Disposition: winfs.OpenIf})
		responses, err := connection.CallRelated(open, smbclient.Request{Command: message.Command(command), Body: body})
		require.NoError(t, err)
		require.EqualValues(t, command, responses[1].Command)
		_, _ = connection.Call(message.Logoff, message.EmptyBody{StructureSize: 4}) // It closes the handles before the next input.
	})
}

// FuzzAnonymousFrames sends two frames of a client without the password.
func FuzzAnonymousFrames(f *testing.F) {
	header := message.Header{ProtocolID: message.ProtocolID, StructureSize: message.HeaderSize}
	negotiate := message.Encode(header, message.NegotiateRequest{StructureSize: 36, DialectCount: 1, NegotiateContextOffset: 104, NegotiateContextCount: 1}, message.Dialect311)
	negotiate = message.AppendNegotiateContext(negotiate, message.ContextPreauthIntegrity, []uint16{1, 0, message.HashSHA512})
	header.Command, header.MessageID = message.SessionSetup, 1
	for _, token := range [][]byte{ntlm.NewNegotiateToken(), credential.ListMechanisms()} {
		f.Add(negotiate, message.Encode(header, message.SessionSetupRequest{StructureSize: 25, SecurityBufferOffset: 88, SecurityBufferLength: uint16(len(token))}, token))
	}
	f.Add([]byte("\xffSMBr\x02SMB 2.???\x00"), negotiate)
	// No request may reach the share, which has no volume set.
	server := serveShare(f, winfs.NewShareOfAllVolumes(new(vfs.VolumeSet)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		socket := server.listener.dial()
		go func() {
			// The empty frame ends the connection.
			_, _ = socket.Write(slices.Concat(slices.Concat(message.BuildFrame(first), message.BuildFrame(second), message.BuildFrame())...))
		}()
		_, err := io.Copy(io.Discard, socket)
		require.NoError(t, err)
	})
}
