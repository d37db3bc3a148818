package smb_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// renameFixture has the file /inbox/brief, the empty directory /archive/2026, and a client without SMB.
type renameFixture struct {
	*testing.T
	alice, bob *laptop
	other      *vfs.Volume
	cluster    *simcluster.Cluster
}

func runRenameTest(t *testing.T, test func(renameFixture)) {
	runRenameTestWithOptions(t, simcluster.Options{}, test)
}

func runRenameTestWithOptions(t *testing.T, options simcluster.Options, test func(renameFixture)) {
	runWithTwoLaptopsAndOptions(t, options, func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop) {
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		other := openVolume(t, dialWithoutTimeout(cluster, "sdk"))
		require.NoError(t, other.Mkdir(t.Context(), "/inbox", 0o755))
		require.NoError(t, other.MkdirAll(t.Context(), "/archive/2026", 0o755))
		alice.writeFile(`inbox\brief`, "text")
		test(renameFixture{t, alice, bob, other, cluster})
	})
}

func (f renameFixture) openBrief(options winfs.Options) *smbclient.File {
	file, err := f.alice.Open(winfs.OpenRequest{Path: `inbox\brief`, Access: winfs.Delete | winfs.ReadAttributes, ShareMode: winfs.ShareAll, Disposition: winfs.Open, Options: options})
	require.NoError(f, err)
	return file
}

func (f renameFixture) renameEntry(oldPath, newPath string) {
	require.NoError(f, f.other.Rename(f.Context(), oldPath, newPath))
}

func (f renameFixture) requireNames(directory string, expected ...string) {
	f.Helper()
	entries, err := f.other.ReadDir(f.Context(), directory)
	require.NoError(f, err)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, entry.Name())
	}
	require.ElementsMatch(f, expected, actual)
}

func (f renameFixture) requirePath(file *smbclient.File, class uint8, expected string) {
	f.Helper()
	response, err := file.Call(message.QueryInfo, message.QueryInfoRequest{StructureSize: 41, InfoType: 1, FileInfoClass: class, OutputBufferLength: 999, FileID: file.ID})
	require.NoError(f, err)
	require.Contains(f, string(response.Bytes), string(message.EncodeText(expected)))
}

func TestDeleteOnCloseFollowsOtherLaptopsRename(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(winfs.DeleteOnClose)
		require.NoError(f, f.bob.openFile(`inbox\brief`, winfs.Delete, winfs.ShareAll).Rename(`archive\2026\moved`, false))
		f.bob.writeFile(`inbox\brief`, "new")
		require.NoError(f, file.Close())
		f.requireNames("/archive/2026")
		require.Equal(f, "new", f.bob.readFile(`inbox\brief`))
	})
}

func TestDeletionFollowsRenamesOutOfRemovedDirectory(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		deleter, lastHandle := f.openBrief(0), f.openBrief(0)
		f.renameEntry("/inbox/brief", "/archive/2026/first")
		require.NoError(f, f.other.Remove(f.Context(), "/inbox"))
		time.Sleep(time.Minute) // The directory enters the trash.
		require.NoError(f, deleter.SetInfo(message.ClassDisposition, true))
		require.NoError(f, deleter.Close())
		f.renameEntry("/archive/2026/first", "/archive/second")
		require.NoError(f, lastHandle.Close())
		f.requireNames("/archive", "2026")
		require.NoError(f, f.bob.openFile("archive", winfs.Delete, winfs.ShareAll).Rename("closed", false))
	})
}

func TestCancellationOfDeletionFollowsRename(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		deleter := f.openBrief(winfs.DeleteOnClose)
		f.renameEntry("/inbox/brief", "/inbox/moved")
		canceller := f.alice.openFile(`inbox\moved`, winfs.Delete, winfs.ShareAll)
		require.NoError(f, deleter.Close())
		require.NoError(f, canceller.SetInfo(message.ClassDisposition, false))
		require.NoError(f, canceller.Close())
		f.requireNames("/inbox", "moved")
	})
}

func TestRenameFollowsOtherClientsRename(t *testing.T) {
	for name, path := range map[string]string{"new name": "final", "original name": "brief", "current name": "moved"} {
		t.Run(name, func(t *testing.T) {
			runRenameTest(t, func(f renameFixture) {
				file := f.openBrief(0)
				f.renameEntry("/inbox/brief", "/inbox/moved")
				require.NoError(f, file.Rename(`inbox\`+path, false))
				f.requireNames("/inbox", path)
			})
		})
	}
}

func TestDirectoryHandleFollowsOtherClientsRename(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		directory := f.alice.openFile("inbox", winfs.Delete, winfs.ShareAll)
		f.renameEntry("/inbox", "/archive/2026/inbox")
		require.NoError(f, directory.Rename("sent", false))
		f.requireNames("/sent", "brief")
	})
}

func TestPathOfHandleFollowsOtherClientsRenames(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(0)
		f.renameEntry("/inbox/brief", "/archive/2026/moved")
		f.requirePath(file, message.ClassAll, `\archive\2026\moved`)
		require.NoError(f, f.bob.openFile("inbox", winfs.Delete, winfs.ShareAll).Rename("sent", false))
		require.Equal(f, ntstatus.AccessDenied, f.bob.openFile("archive", winfs.Delete, winfs.ShareAll).Rename("closed", false))
		f.renameEntry("/archive", "/closed")
		f.requirePath(file, message.ClassNormalizedName, `closed\2026\moved`)
	})
}

func TestPathOfUnchangedFileFollowsRenameOfItsDirectory(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(0)
		f.renameEntry("/inbox", "/sent")
		f.requirePath(file, message.ClassAll, `\sent\brief`)
	})
}

func TestDeleteOnCloseSparesRenamedHardLink(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(winfs.DeleteOnClose)
		require.NoError(f, f.other.Link(f.Context(), "/inbox/brief", "/inbox/link"))
		require.NoError(f, f.other.Remove(f.Context(), "/inbox/brief"))
		f.renameEntry("/inbox/link", "/inbox/published")
		require.Equal(f, ntstatus.FileRenamed, file.Close())
		f.requireNames("/inbox", "published")
	})
}

func TestDeleteOnCloseFollowsRenameOfOneOfTwoHardLinks(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		require.NoError(f, f.other.Link(f.Context(), "/inbox/brief", "/inbox/link"))
		file := f.openBrief(winfs.DeleteOnClose)
		f.renameEntry("/inbox/brief", "/inbox/moved")
		require.NoError(f, file.Close())
		require.Equal(f, "text", f.bob.readFile(`inbox\link`))
		f.requireNames("/inbox", "link")
	})
}

// The steps link, rename and remove entries of the open file, or rotate the key. "spare" is at first the name of another file.
func TestDeleteOnCloseFollowsItsOwnHardLink(t *testing.T) {
	for steps, expected := range map[string][]string{
		"mv brief a; mv a b; ln b link":                         {"link"},
		"mv brief old; ln old brief":                            {"brief"},
		"mv brief old; mv old brief":                            nil,
		"ln brief link; rotate; mv link a":                      {"a"},
		"ln brief link; rm link; mv brief a":                    nil,
		"ln brief link; mv brief a; mv link b; mv a link":       {"b"},
		"ln brief link; mv brief a; rm link; mv a b; ln b a":    {"a"},
		"ln brief link; rotate; mv brief a; rotate; mv a b":     {"link"},
		"ln brief link; mv brief spare; ln spare b; mv spare c": {"b", "link"},
	} {
		t.Run(steps, func(t *testing.T) {
			runRenameTest(t, func(f renameFixture) {
				f.bob.writeFile(`inbox\spare`, "spare")
				file := f.openBrief(winfs.DeleteOnClose)
				for step := range strings.SplitSeq(steps, "; ") {
					switch words := strings.Fields(step); words[0] {
					case "mv":
						f.renameEntry("/inbox/"+words[1], "/inbox/"+words[2])
					case "ln":
						require.NoError(f, f.other.Link(f.Context(), "/inbox/"+words[1], "/inbox/"+words[2]))
					case "rm":
						require.NoError(f, f.other.Remove(f.Context(), "/inbox/"+words[1]))
					default:
						require.NoError(f, f.cluster.Dial("administrator", nil).RotateKey(f.Context(), simcluster.VolumeName))
					}
				}
				require.NoError(f, file.Close())
				require.NoError(f, f.other.RemoveAll(f.Context(), "/inbox/spare"))
				f.requireNames("/inbox", expected...)
			})
		})
	}
}

func TestIdleHandlePreventsRenameOfItsNewDirectory(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		f.openBrief(0)
		f.renameEntry("/inbox/brief", "/archive/moved")
		time.Sleep(time.Minute)
		err := f.bob.openFile("archive", winfs.Delete, winfs.ShareAll).Rename("closed", false)
		knownbug.ExpectFailure(f, "smb1", func(t require.TestingT) { require.Equal(t, ntstatus.AccessDenied, err) })
	})
}

func TestRenameMovesOwnEntryAndNotLaterLinkAtItsOldName(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(0)
		f.renameEntry("/inbox/brief", "/inbox/moved")
		require.NoError(f, f.other.Link(f.Context(), "/inbox/moved", "/inbox/brief"))
		require.NoError(f, file.Rename(`inbox\final`, false))
		f.requireNames("/inbox", "brief", "final")

		f.renameEntry("/inbox/final", "/inbox/moved")
		require.NoError(f, f.other.Link(f.Context(), "/inbox/moved", "/inbox/final"))
		require.Equal(f, ntstatus.ObjectNameCollision, file.Rename(`inbox\final`, false))
	})
}

func TestDeleteOnCloseSparesRestoredFile(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(winfs.DeleteOnClose)
		require.NoError(f, f.other.Remove(f.Context(), "/inbox/brief"))
		entries, err := f.other.ListTrash(f.Context())
		require.NoError(f, err)
		_, err = f.other.RestoreTrash(f.Context(), entries[0].ID, "")
		require.NoError(f, err)
		require.Equal(f, ntstatus.FileRenamed, file.Close())
		f.requireNames("/inbox", "brief")
	})
}

func TestContinuousAttributeChangesStarveNoRenameOrDeletion(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		file := f.openBrief(winfs.DeleteOnClose)
		info, err := f.other.Stat(f.Context(), "/inbox/brief")
		require.NoError(f, err)
		f.cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		var changes sync.WaitGroup
		defer changes.Wait()
		defer cancel()
		changes.Go(func() {
			for range periodic.Ticks(ctx, oneWayDelay/2) {
				_, _ = f.other.Inodes().SetAttributes(ctx, info.Sys().(*vfs.Attributes).ID, namespace.AttributeChange{ModifyTime: new(time.Now())})
			}
		})
		require.NoError(f, file.Rename(`inbox\final`, false))
		require.NoError(f, file.Close())
		require.NoError(f, ctx.Err())
		f.requireNames("/inbox")
	})
}

// A change of the modification time fails each of the first three removals. The relink directly precedes the fourth.
func TestDeleteOnCloseSparesLaterLinkAfterAttributeChanges(t *testing.T) {
	const relinkAttempt = 4
	var beforeRemoval atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, isChange := request.(*wire.ChangeNamespaceRequest); isChange && change.GetRemove() != nil {
			if hook := beforeRemoval.Load(); hook != nil {
				(*hook)()
			}
		}
	}
	runRenameTestWithOptions(t, simcluster.Options{Observe: observe}, func(f renameFixture) {
		file, ctx := f.openBrief(winfs.DeleteOnClose), f.Context()
		info, err := f.other.Stat(ctx, "/inbox/brief")
		require.NoError(f, err)
		var attemptCount atomic.Int64
		results := make(chan error, relinkAttempt)
		beforeRemoval.Store(new(func() {
			switch attempt := attemptCount.Add(1); {
			case attempt < relinkAttempt:
				_, err := f.other.Inodes().SetAttributes(ctx, info.Sys().(*vfs.Attributes).ID, namespace.AttributeChange{ModifyTime: new(time.Unix(attempt, 0))})
				results <- err
			case attempt == relinkAttempt:
				results <- errors.Join(f.other.Rename(ctx, "/inbox/brief", "/inbox/old"), f.other.Link(ctx, "/inbox/old", "/inbox/brief"))
			}
		}))
		require.NoError(f, file.Close())
		require.Len(f, results, relinkAttempt)
		for range relinkAttempt {
			require.NoError(f, <-results)
		}
		entries, err := f.other.ReadDir(ctx, "/inbox")
		require.NoError(f, err)
		require.Len(f, entries, 1)
		knownbug.ExpectFailure(f, "relink1", func(t require.TestingT) { require.Equal(t, "brief", entries[0].Name()) })
	})
}
