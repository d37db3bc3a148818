package dav

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A mutation of the source arrives between each two requests of another server's COPY in turn.
func TestCopyIsOrderedWithMutationsOfItsSource(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		require.NoError(t, volume.Symlink(ctx, "left", "/alias"))
		for _, mutation := range [][3]string{{"MOVE", "/left/new/file", "/left/archive/file"}, {"COPY", "/right", "/left"}} {
			for delay, isFinished := distantDelay/2, false; !isFinished; delay += 4 * distantDelay {
				for _, root := range []string{"/left", "/right"} {
					require.NoError(t, errors.Join(
						volume.RemoveAll(ctx, root), volume.MkdirAll(ctx, root+"/archive", 0o755), volume.Mkdir(ctx, root+"/new", 0o755),
						volume.WriteFile(ctx, root+"/new/file", nil, 0o644),
					))
				}
				status := distant.startRequest("COPY", "/alias", http.NoBody, "Destination", "/right")
				time.Sleep(delay)
				isFinished = len(status) > 0
				require.Less(t, <-near.startRequest(mutation[0], mutation[1], http.NoBody, "Destination", mutation[2]), 300, "%s after %v", mutation[0], delay)
				require.Equal(t, http.StatusNoContent, <-status, "%s after %v", mutation[0], delay)
				_, newErr := volume.Stat(ctx, "/right/new/file")
				_, archiveErr := volume.Stat(ctx, "/right/archive/file")
				require.NotEqual(t, newErr == nil, archiveErr == nil, "the copy has the file twice or not at all: %s after %v", mutation[0], delay)
			}
		}
	})
}

func TestCopyOfDirectoryDoesNotBlockSaveInItsSource(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		const fileCount = 30 // Each takes the distant server several round trips.
		near.requireStatus(http.StatusCreated, "MKCOL", "/source", "")
		for index := range fileCount {
			require.NoError(t, near.volume.WriteFile(t.Context(), "/source/"+strconv.Itoa(index), []byte("old"), 0o644))
		}
		copyStatus := distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy")
		for _, err := near.volume.Stat(t.Context(), "/copy"); err != nil; _, err = near.volume.Stat(t.Context(), "/copy") {
			require.Empty(t, copyStatus)
			time.Sleep(distantDelay)
		}
		start := time.Now()
		near.requireStatus(http.StatusNoContent, "PUT", "/source/0", "new")
		saveDuration := time.Since(start)
		near.requireStatus(http.StatusNoContent, "PUT", "/source/9", "new", "If-Match", near.getTag("/source/9"))
		near.requireStatus(http.StatusCreated, "MOVE", "/source/8", "", "Destination", "/source/moved")
		near.requireStatus(http.StatusNoContent, "DELETE", "/source/7", "")
		require.Equal(t, http.StatusCreated, <-copyStatus)
		require.Less(t, saveDuration, 5*time.Second)
		for index := range fileCount {
			near.requireContent("/copy/"+strconv.Itoa(index), "old")
		}
	})
}

// A client without WebDAV's order renames entries of the source between each two requests of a COPY in turn.
func TestCopyOfDirectoryOutlastsRenamesInItsSource(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
			require.NoError(t, errors.Join(
				volume.RemoveAll(ctx, "/source"), volume.RemoveAll(ctx, "/copy"), volume.MkdirAll(ctx, "/source/new", 0o755),
				volume.WriteFile(ctx, "/source/new/letter", []byte("text"), 0o644), volume.WriteFile(ctx, "/source/~brief", []byte("text"), 0o644),
			))
			status := distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy")
			time.Sleep(delay)
			_, err := volume.Stat(ctx, "/copy")
			isFinished = err == nil
			require.NoError(t, errors.Join(volume.Rename(ctx, "/source/~brief", "/source/brief"), volume.Rename(ctx, "/source/new", "/source/sent")))
			require.Equal(t, http.StatusCreated, <-status, "after %v", delay)
			for _, names := range [][2]string{{"~brief", "brief"}, {"new/letter", "sent/letter"}} {
				before, _ := volume.ReadFile(ctx, "/copy/"+names[0])
				after, _ := volume.ReadFile(ctx, "/copy/"+names[1])
				require.Contains(t, []string{string(before), string(after)}, "text", "the copy lacks %s after %v", names[1], delay)
			}
		}
	})
}

// The directory has more files than one round of captures, so it can be renamed after its own capture and before theirs.
func TestCopyOmitsNoFileOfRenamedDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount = captureConcurrency + 2
	for _, rename := range [][2]string{{"/source/new", "/source/sent"}, {"/source/new", "/source/archive/sent"}, {"/source", "/moved"}} {
		runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
			volume, ctx := near.volume, t.Context()
			require.NoError(t, errors.Join(volume.MkdirAll(ctx, "/source/new", 0o755), volume.Mkdir(ctx, "/source/archive", 0o755)))
			for index := range fileCount {
				require.NoError(t, volume.Symlink(ctx, "target", "/source/new/"+strconv.Itoa(index)))
			}
			for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
				status := distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy")
				time.Sleep(delay)
				_, err := volume.Stat(ctx, "/copy")
				isFinished = err == nil
				require.NoError(t, volume.Rename(ctx, rename[0], rename[1]))
				if actual := <-status; actual != http.StatusNotFound || rename[0] != "/source" {
					require.Equal(t, http.StatusCreated, actual, "after %v", delay)
					var counts []int
					for _, name := range []string{"new", "sent", "archive/sent"} {
						entries, _ := volume.ReadDir(ctx, "/copy/"+name)
						counts = append(counts, len(entries))
					}
					require.Contains(t, counts, fileCount, "%v after %v", rename, delay)
				}
				require.NoError(t, errors.Join(volume.Rename(ctx, rename[1], rename[0]), volume.RemoveAll(ctx, "/copy")))
			}
		})
	}
}

// pipeResponse blocks a handler until its body is read.
type pipeResponse struct {
	http.ResponseWriter
	body *io.PipeWriter
}

func (r pipeResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

func TestDownloadsThatFeedUploadsDoNotDeadlock(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		const copyCount = 2 * maxTransferCount
		contents := strings.Repeat("x", 4*minReadAheadBytes)
		s.requireStatus(http.StatusCreated, "PUT", "/source", contents)
		var bodies []io.Reader
		for range copyCount {
			reader, writer := io.Pipe()
			defer reader.Close()
			bodies = append(bodies, reader)
			request := s.newRequest("GET", "/source", nil)
			go func() {
				defer writer.Close()
				s.handler.ServeHTTP(pipeResponse{httptest.NewRecorder(), writer}, request)
			}()
			time.Sleep(10 * time.Millisecond)
		}
		// The last downloads feed the first uploads.
		var statuses []<-chan int
		for index := range copyCount {
			statuses = append(statuses, s.startRequest("PUT", "/"+strings.Repeat("c", index+1), bodies[copyCount-1-index]))
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		for index, status := range statuses {
			require.Len(t, status, 1, "upload %d has no response", index)
			require.Equal(t, http.StatusCreated, <-status)
			s.requireContent("/"+strings.Repeat("c", index+1), contents)
		}
	})
}

// runCopyBeside calls change between each two requests of a COPY of /source in turn, and expects each of contents in the copy.
func runCopyBeside(t *testing.T, files map[string]string, change func(context.Context, *vfs.Volume) error, contents ...string) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
			require.NoError(t, errors.Join(volume.RemoveAll(ctx, "/source"), volume.RemoveAll(ctx, "/copy")))
			for name, text := range files {
				require.NoError(t, errors.Join(volume.MkdirAll(ctx, path.Dir(name), 0o755), volume.WriteFile(ctx, name, []byte(text), 0o644)))
			}
			status := distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy")
			time.Sleep(delay)
			_, err := volume.Stat(ctx, "/copy")
			isFinished = err == nil
			require.NoError(t, change(ctx, volume))
			require.Equal(t, http.StatusCreated, <-status, "after %v", delay)
			require.Subset(t, near.readFilesBelow("/copy"), contents, "after %v", delay)
		}
	})
}

func (s *testServer) readFilesBelow(directory string) (contents []string) {
	entries, err := s.volume.ReadDir(s.Context(), directory)
	require.NoError(s, err)
	for _, entry := range entries {
		if name := path.Join(directory, entry.Name()); entry.IsDir() {
			contents = append(contents, s.readFilesBelow(name)...)
		} else {
			data, err := s.volume.ReadFile(s.Context(), name)
			require.NoError(s, err)
			contents = append(contents, string(data))
		}
	}
	return contents
}

func TestCopyOmitsNoRenamedFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	files := map[string]string{"/source/a": "a", "/source/b": "b", "/source/x/y/c": "c", "/source/z/d": "d"}
	for renames, expected := range map[string][]string{
		"a:a.1 b:a":       {"a", "b", "c", "d"},
		"x/y/c:c":         {"a", "b", "c", "d"},
		"x/y/c:a":         {"b", "c", "d"},
		"x/y:y":           {"a", "b", "c", "d"},
		"x:t z:x t:z":     {"a", "b", "c", "d"},
		"a:t x:a t:x":     {"a", "b", "c", "d"},
		"x/y:y x:y/x b:x": {"a", "b", "c", "d"},
	} {
		t.Run(renames, func(t *testing.T) {
			runCopyBeside(t, files, func(ctx context.Context, volume *vfs.Volume) (err error) {
				for rename := range strings.FieldsSeq(renames) {
					oldName, newName, _ := strings.Cut(rename, ":")
					err = errors.Join(err, volume.Rename(ctx, "/source/"+oldName, "/source/"+newName))
				}
				return err
			}, expected...)
		})
	}
}

// No two listings of the source agree, and one file keeps moving between two depths.
func TestCopyOfContinuouslyChangingTree(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		require.NoError(t, errors.Join(
			volume.MkdirAll(ctx, "/source/x/y", 0o755), volume.WriteFile(ctx, "/source/moved", []byte("moved"), 0o644),
			volume.WriteFile(ctx, "/source/x/saved", []byte("saved"), 0o644), volume.WriteFile(ctx, "/source/spooled", nil, 0o644),
		))
		names, random := [2]string{"/source/moved", "/source/x/y/moved"}, rand.New(rand.NewPCG(1, 2))
		for index := range 6 {
			destination := "/copy" + strconv.Itoa(index)
			status := distant.startRequest("COPY", "/source", http.NoBody, "Destination", destination)
			for ; len(status) == 0; names[0], names[1] = names[1], names[0] {
				require.NoError(t, errors.Join(
					volume.Rename(ctx, names[0], names[1]),
					volume.WriteFile(ctx, "/source/x/~saved", []byte("saved"), 0o644), volume.Rename(ctx, "/source/x/~saved", "/source/x/saved"),
					volume.Rename(ctx, "/source/spooled", "/spooled"), volume.WriteFile(ctx, "/source/spooled", nil, 0o644),
				))
				time.Sleep(time.Duration(random.Int64N(int64(2 * distantDelay))))
			}
			require.Equal(t, http.StatusCreated, <-status)
			require.Contains(t, near.readFilesBelow(destination), "moved")
			near.requireContent(destination+"/x/saved", "saved")
		}
	})
}

// The file leaves each of two directories just before the server reads that directory's entries.
func TestCopyOmitsNoFileThatMovesBeforeEachListing(t *testing.T) {
	var beforeListing atomic.Pointer[func(directory format.FileID)]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if listing, isListing := request.(*wire.ListDirectoryRequest); isListing {
			if hook := beforeListing.Load(); hook != nil {
				(*hook)(format.FileID(listing.Directory))
			}
		}
	}
	runWithTwoServersAndOptions(t, simcluster.Options{Observe: observe}, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		require.NoError(t, errors.Join(volume.MkdirAll(ctx, "/source/x", 0o755), volume.WriteFile(ctx, "/source/moved", []byte("moved"), 0o644)))
		source, err := volume.Inodes().Lookup(ctx, format.RootID, "source")
		require.NoError(t, err)
		subdirectory, err := volume.Inodes().Lookup(ctx, source.ID, "x")
		require.NoError(t, err)
		var moveCount atomic.Int64
		beforeListing.Store(new(func(directory format.FileID) {
			var err error
			switch directory {
			case source.ID:
				err = volume.Rename(ctx, "/source/moved", "/source/x/moved")
			case subdirectory.ID:
				err = volume.Rename(ctx, "/source/x/moved", "/source/moved")
			default:
				return
			}
			if err == nil {
				moveCount.Add(1)
			}
		}))
		status := <-distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy")
		beforeListing.Store(nil)
		require.Greater(t, moveCount.Load(), int64(2*minTraversalCount))
		require.Equal(t, []string{"moved"}, near.readFilesBelow("/source"))
		require.Contains(t, []int{http.StatusCreated, http.StatusServiceUnavailable}, status)
		isComplete := status == http.StatusCreated && len(near.readFilesBelow("/copy")) == 1
		knownbug.ExpectFailure(t, "copy6", func(t require.TestingT) {
			require.True(t, isComplete || status == http.StatusServiceUnavailable, "the COPY got status %d without the file", status)
		})
	})
}

func TestCopyOfBusyTreeOutlastsBusyDirectoryThatLeavesIt(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		volume, ctx := near.volume, t.Context()
		require.NoError(t, errors.Join(
			volume.MkdirAll(ctx, "/source/job", 0o755), volume.MkdirAll(ctx, "/archive", 0o755), volume.WriteFile(ctx, "/source/kept", []byte("kept"), 0o644),
		))
		status, jobPath := distant.startRequest("COPY", "/source", http.NoBody, "Destination", "/copy"), "/source/job"
		for index := 0; len(status) == 0; index++ {
			if index == 24 { // Between the first and the last of the minTraversalCount traversals.
				require.NoError(t, volume.Rename(ctx, jobPath, "/archive/job"))
				jobPath = "/archive/job"
			}
			for _, name := range []string{"/source/temporary", jobPath + "/temporary"} {
				require.NoError(t, errors.Join(volume.WriteFile(ctx, name, nil, 0o644), volume.Remove(ctx, name)))
			}
			time.Sleep(2 * distantDelay)
		}
		require.Equal(t, "/archive/job", jobPath)
		require.Equal(t, http.StatusCreated, <-status)
		near.requireContent("/copy/kept", "kept")
	})
}

// Above maxCapturedEntries, the capture of an entry can follow its listing by more than the grace period.
func TestCopyTakesSuccessorOfFileThatEnteredTrash(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		volume, ctx := s.volume, s.Context()
		require.NoError(s, volume.MkdirAll(ctx, "/source/removed", 0o755))
		for _, name := range []string{"/source/saved", "/source/deleted", "/source/removed/moved", "/successor"} {
			require.NoError(s, volume.WriteFile(ctx, name, []byte(name), 0o644))
		}
		source, err := volume.Inodes().Lookup(ctx, format.RootID, "source")
		require.NoError(s, err)
		entries, err := listTree(ctx, volume.Inodes(), &copiedEntry{info: source, destination: "/copy"})
		require.NoError(s, errors.Join(
			err, volume.Rename(ctx, "/successor", "/source/saved"), volume.Remove(ctx, "/source/deleted"),
			volume.Rename(ctx, "/source/removed/moved", "/source/moved"), volume.Remove(ctx, "/source/removed"),
		))
		time.Sleep(time.Minute)
		e := &exchange{ctx: ctx, volume: routedVolume{Volume: volume}, request: s.newRequest("COPY", "/source", nil), path: "/source", destination: "/copy"}
		require.NoError(s, e.copyEntries(volume.Inodes(), entries, true, false))
		require.Equal(s, []string{"/source/removed/moved", "/successor"}, s.readFilesBelow("/copy"))
	})
}
