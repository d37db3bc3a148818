package smb_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// listNames returns the matching names in the root directory that fit in one response.
func (l *laptop) listNames(pattern string) (names []string) {
	directory := l.openFile("", winfs.ReadData, winfs.ShareAll)
	defer directory.Close()
	encoded := message.EncodeText(pattern)
	response, err := l.Call(message.QueryDirectory, message.QueryDirectoryRequest{
		StructureSize: 33, FileInformationClass: message.ClassNames, FileID: directory.ID, OutputBufferLength: 1 << 16,
		FileNameOffset: message.EndOf[message.QueryDirectoryRequest](), FileNameLength: uint16(len(encoded)),
	}, encoded)
	require.NoError(l.t, err)
	return parseNames(l.t, response)
}

// parseNames takes a list of NamesInformation or NotifyInformation, which have the same layout.
func parseNames(t testing.TB, response message.Message) (names []string) {
	for list := response.Bytes[message.EndOf[message.OutputResponse]():]; ; {
		entry, _ := message.Decode[message.NamesInformation](list)
		name, err := message.SliceText(list, uint16(message.SizeOf[message.NamesInformation]()), entry.FileNameLength)
		require.NoError(t, err)
		if names, list = append(names, name), list[entry.NextEntryOffset:]; entry.NextEntryOffset == 0 {
			return names
		}
	}
}

func TestNamesIgnoreCaseAndNormalization(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		require.Equal(t, ntstatus.ObjectNameNotFound, bob.tryOpen("BRIEF", winfs.ReadData, 0))
		alice.writeFile("Brief", "one")
		alice.writeFile("caf\u00e9", "two")
		require.Equal(t, "one", bob.readFile("BRIEF"))
		require.Equal(t, "two", bob.readFile("CAFE\u0301"))
		file := bob.openFile("brief", winfs.Delete, winfs.ShareAll)
		require.NoError(t, file.Rename("BRIEF", false))
		require.Equal(t, []string{"BRIEF"}, alice.listNames("br*"))

		volume := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		require.NoError(t, volume.WriteFile(t.Context(), "/a:b", []byte("three"), 0o644))
		require.Equal(t, []string{"a\uf022b"}, alice.listNames("a?b"))
		require.Equal(t, "three", alice.readFile("a\uf022b"))
		require.Equal(t, ntstatus.ObjectPathSyntaxBad, alice.tryOpen(`a\..\BRIEF`, winfs.ReadData, 0))
		require.Equal(t, ntstatus.ObjectPathNotFound, alice.tryOpen(`BRIEF\a`, winfs.ReadData, 0))
	})
}

func TestOwnCreationsListDirectoryOnce(t *testing.T) {
	t.Parallel()
	var listingCount atomic.Int32
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isListing := request.(*wire.ListDirectoryRequest); isListing {
			listingCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		alice := startLaptop(t, cluster, "alice")
		alice.writeFile("first", "")
		listingCount.Store(0)
		for index := range 20 {
			alice.writeFile(fmt.Sprint(index), "")
		}
		require.Zero(t, listingCount.Load())
	})
}

func TestAttributesAndIDsReachOtherLaptops(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		file := alice.openFile("brief", readWrite|winfs.Delete, winfs.ShareAll)
		created, err := file.Stat()
		require.NoError(t, err)
		require.EqualValues(t, winfs.Archive, created.Basic.FileAttributes)
		basic := message.BasicInformation{FileTimes: message.FileTimes{CreationTime: 1e17, LastAccessTime: 2e17, LastWriteTime: 3e17}, FileAttributes: uint32(winfs.Hidden | winfs.ReadOnly)}
		require.NoError(t, file.SetInfo(message.ClassBasic, basic))
		require.NoError(t, file.Write(0, []byte("text")))
		require.NoError(t, file.Rename("renamed", false))
		require.NoError(t, file.Close())

		actual, err := bob.openFile("renamed", winfs.ReadAttributes, 0).Stat()
		require.NoError(t, err)
		basic.ChangeTime = actual.Basic.ChangeTime
		require.Equal(t, basic, actual.Basic)
		require.Equal(t, created.IndexNumber, actual.IndexNumber)
		require.Equal(t, ntstatus.AccessDenied, bob.tryOpen("renamed", winfs.WriteData, winfs.ShareAll))
		require.Equal(t, ntstatus.CannotDelete, bob.openFile("renamed", winfs.Delete, winfs.ShareAll).SetInfo(message.ClassDisposition, true))
		info, err := openVolume(t, dialWithoutTimeout(cluster, "sdk")).Stat(t.Context(), "/renamed")
		require.NoError(t, err)
		require.EqualValues(t, 0o444, info.Mode())
	})
}

func TestNamedStreams(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		alice.writeFile("brief:Zone.Identifier", "zone")
		alice.writeFile("brief::$DATA", "text")
		require.Equal(t, "zone", bob.readFile("brief:zone.identifier:$DATA"))
		stream := bob.openFile("brief:Zone.Identifier", readWrite|winfs.Delete, 0)
		require.Equal(t, ntstatus.SharingViolation, alice.tryOpen("brief:ZONE.IDENTIFIER", winfs.ReadData, winfs.ShareAll))
		require.Equal(t, ntstatus.FileSystemLimitation, stream.Write(1<<16, []byte("x")))
		require.Equal(t, "zone", readAll(t, stream))
		require.NoError(t, stream.SetInfo(message.ClassDisposition, true))
		require.NoError(t, stream.Close())
		require.Equal(t, ntstatus.ObjectNameNotFound, alice.tryOpen("brief:Zone.Identifier", winfs.ReadData, winfs.ShareAll))
		require.Equal(t, "text", alice.readFile("brief"))
	})
}

func waitForChanges(directory *smbclient.File) (message.Message, error) {
	filter := winfs.ChangeFileName | winfs.ChangeSize
	return directory.Call(message.ChangeNotify, message.ChangeNotifyRequest{StructureSize: 32, OutputBufferLength: 1 << 10, FileID: directory.ID, CompletionFilter: uint32(filter)})
}

func TestChangeNotification(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		directory, secondConnection := alice.openFile("", winfs.ReadData, winfs.ShareAll), alice.connectAgain()
		time.AfterFunc(changeDelay, func() { secondConnection.openFile("local", readWrite, 0) })
		response, err := waitForChanges(directory)
		require.NoError(t, err)
		require.Equal(t, []string{"local"}, parseNames(t, response))
		_, err = waitForChanges(directory) // The poll cannot tell whose change it has found.
		require.Equal(t, ntstatus.NotifyEnumDir, err)

		for _, contents := range []string{"", "more"} {
			start := time.Now()
			time.AfterFunc(changeDelay, func() { bob.writeFile("remote", contents) })
			_, err = waitForChanges(directory)
			require.Equal(t, ntstatus.NotifyEnumDir, err)
			require.WithinRange(t, time.Now(), start.Add(changeDelay), start.Add(changeDelay+15*time.Second))
			time.Sleep(time.Second)
		}
	})
}

func TestDeletionOfDirectoryEndsItsWatches(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		for _, deleter := range []*laptop{alice.connectAgain(), bob} {
			directory := alice.openFile(`matter\`, winfs.ReadData, winfs.ShareAll)
			deleted := deleter.openFile("matter", winfs.Delete, winfs.ShareAll)
			errs := make(chan error)
			time.AfterFunc(changeDelay, func() { errs <- errors.Join(deleted.SetInfo(message.ClassDisposition, true), deleted.Close()) })
			_, err := waitForChanges(directory)
			require.Equal(t, ntstatus.DeletePending, err)
			require.NoError(t, errors.Join(<-errs, directory.Close()))
			require.Equal(t, ntstatus.ObjectNameNotFound, bob.tryOpen("matter", winfs.ReadAttributes, 0))
		}
	})
}

func TestPreviousVersions(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		volume := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		alice.writeFile("brief", "old")
		require.NoError(t, volume.CreateSnapshot(t.Context(), "monday"))
		alice.writeFile("brief", "new")
		response, err := alice.Call(message.Ioctl, message.IoctlRequest{
			StructureSize: 57, CtlCode: 0x00144064, Flags: message.IoctlFlagFsctl, MaxOutputResponse: 1 << 10, FileID: alice.openFile("brief", readWrite, 0).ID,
		})
		require.NoError(t, err)
		token, err := message.SliceText(response.Bytes, message.EndOf[message.IoctlResponse]()+12, uint16(48))
		require.NoError(t, err)
		request := winfs.OpenRequest{Path: "BRIEF", Access: winfs.GenericRead, Disposition: winfs.Open}
		request.SnapshotTime, err = time.Parse("@GMT-2006.01.02-15.04.05", token)
		require.NoError(t, err)
		file, err := alice.Open(request)
		require.NoError(t, err)
		require.Equal(t, "old", readAll(t, file))
		request.Access = readWrite
		_, err = alice.Open(request)
		require.Equal(t, ntstatus.MediaWriteProtected, err)
	})
}

func TestReaderCannotChangeFiles(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		alice.writeFile("brief", "text")
		member, _ := cluster.AddMember(cluster.Dial("administrator", nil), simcluster.VolumeName, "reader", wire.Role_READER)
		reader := serveShare(t, winfs.NewShare(simcluster.VolumeName, openVolume(t, vfs.NewClient(member, ""))))
		require.Equal(t, "text", reader.readFile("brief"))
		require.Equal(t, ntstatus.AccessDenied, reader.tryOpen("brief", winfs.WriteData, winfs.ShareAll))
		require.Equal(t, ntstatus.AccessDenied, reader.openFile("brief", winfs.MaximumAllowed, winfs.ShareAll).Write(0, []byte("x")))
	})
}

func TestShareOfAllVolumes(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, cluster *simcluster.Cluster, alice, _ *laptop) {
		session := dialWithoutTimeout(cluster, "carol")
		carol := serveShare(t, winfs.NewShareOfAllVolumes(session.NewVolumeSet(nil)))
		require.NoError(t, session.CreateVolume(t.Context(), "matter"))
		require.Equal(t, []string{".", "..", "default", "matter"}, carol.listNames("*"))
		file := carol.openFile(`DEFAULT\brief`, readWrite|winfs.Delete, 0)
		require.Equal(t, ntstatus.SharingViolation, alice.tryOpen("brief", winfs.ReadData, winfs.ShareAll))
		require.Equal(t, ntstatus.NotSameDevice, file.Rename(`matter\brief`, false))
		require.Equal(t, ntstatus.AccessDenied, file.Rename("brief", false))
		require.NoError(t, file.Rename(`default\renamed`, false))
		_, err := carol.Open(winfs.OpenRequest{Path: "new", Access: readWrite, Disposition: winfs.Create})
		require.Equal(t, ntstatus.AccessDenied, err)
		root := carol.openFile("matter", winfs.Delete, winfs.ShareAll)
		require.Equal(t, ntstatus.CannotDelete, root.SetInfo(message.ClassDisposition, true))
		require.Equal(t, ntstatus.AccessDenied, root.Rename(`matter\a`, false))
	})
}

func TestCloseKeepsLaterWriteTime(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		first, second := alice.openFile("brief", readWrite, winfs.ShareAll), bob.openFile("brief", readWrite, winfs.ShareAll)
		require.NoError(t, first.SetInfo(message.ClassBasic, message.BasicInformation{FileTimes: message.FileTimes{LastWriteTime: 2e17}}))
		require.NoError(t, first.Write(0, []byte("text")))
		require.NoError(t, second.SetInfo(message.ClassBasic, message.BasicInformation{FileTimes: message.FileTimes{LastWriteTime: 3e17}}))
		require.NoError(t, first.Close())
		info, err := second.Stat()
		require.NoError(t, err)
		require.EqualValues(t, int64(3e17), info.Basic.LastWriteTime)
	})
}

func TestWriteSetsArchive(t *testing.T) {
	runWithTwoLaptops(t, func(t *testing.T, _ *simcluster.Cluster, alice, bob *laptop) {
		file := alice.openFile("brief", readWrite, winfs.ShareAll)
		require.NoError(t, file.SetInfo(message.ClassBasic, message.BasicInformation{FileAttributes: uint32(winfs.Hidden)}))
		bob.writeFile("brief", "text")
		info, err := file.Stat()
		require.NoError(t, err)
		require.EqualValues(t, winfs.Hidden|winfs.Archive, info.Basic.FileAttributes)
	})
}
