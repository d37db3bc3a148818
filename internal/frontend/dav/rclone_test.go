package dav

import (
	"crypto/md5"
	"crypto/sha1"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	rcloneAgent   = "rclone/v1.60.1"
	owncloudQuery = `<propfind xmlns="DAV:"><prop><getlastmodified/><getcontentlength/><checksums xmlns="http://owncloud.org/ns"/></prop></propfind>`
)

func runWithSimulatedServer(t *testing.T, test func(s *testServer)) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), "")))
	})
}

func (s *testServer) listForRclone(expectedStatus int, query string) string {
	body, _ := s.requireStatus(expectedStatus, "PROPFIND", "/", query, "Depth", "1", "User-Agent", rcloneAgent)
	return body
}

func TestRcloneWithoutVendorIsRefused(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		require.Contains(t, s.listForRclone(http.StatusForbidden, ""), "--webdav-vendor owncloud")
		s.listForRclone(http.StatusForbidden, `<propfind xmlns="DAV:"><prop><getcontentlength/></prop></propfind>`)
		s.listForRclone(http.StatusMultiStatus, `<propfind xmlns="DAV:"><prop><quota-used-bytes/></prop></propfind>`)
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
	})
}

// rclone skips a file whose two times are in the same second, so it must not get the second that can still have an edit.
func TestRcloneNeverGetsTheCurrentSecond(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		now := time.Now().Truncate(time.Second)
		require.NoError(t, s.volume.WriteFile(s.Context(), "/download", []byte("100"), 0o644))
		require.NoError(t, s.volume.Chtimes(s.Context(), "/download", now, now))
		expected := now.UTC().Format(http.TimeFormat)
		require.Contains(t, s.describeForRclone("/download"), expected)
		require.GreaterOrEqual(t, time.Since(now), 2*time.Second, "the response precedes the end of its second and the margin for clocks")

		time.Sleep(3 * time.Second)
		require.Contains(t, s.describeForRclone("/download"), expected)
	})
}

func (s *testServer) describeForRclone(path string) string {
	body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, owncloudQuery, "User-Agent", rcloneAgent)
	return body
}

// Without a checksum, rclone --checksum compares only sizes.
func TestRcloneGetsChecksum(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		const storedChecksum = `<propertyupdate xmlns="DAV:"><set><prop><checksums xmlns="http://owncloud.org/ns">stale</checksums></prop></set></propertyupdate>`
		for _, contents := range []string{"100", "900", "", strings.Repeat("long", minReadAheadBytes)} {
			require.NoError(t, s.volume.WriteFile(s.Context(), "/file", []byte(contents), 0o644))
			s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/file", storedChecksum)
			expected := fmt.Sprintf("<checksum>SHA1:%x MD5:%x</checksum>", sha1.Sum([]byte(contents)), md5.Sum([]byte(contents)))
			listing := s.listForRclone(http.StatusMultiStatus, owncloudQuery)
			require.Contains(t, listing, expected)
			require.NotContains(t, listing, "stale")
		}
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/", owncloudQuery, "Depth", "1", omitChecksumsHeader, "1")
		require.NotContains(t, body, "SHA1:")
	})
}

func formatSHA1(contents string) string { return fmt.Sprintf("SHA1:%x", sha1.Sum([]byte(contents))) }

// rclone deletes its upload if the next PROPFIND of that file has another size or checksum.
func TestRcloneVerificationSeesAndKeepsALaterWrite(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for index, edit := range []string{"DONE", "TODO comment"} {
			for _, depth := range []string{"0", "1"} {
				name := fmt.Sprint("/job", index, depth)
				s.requireStatus(http.StatusCreated, "PUT", name, "TODO", "User-Agent", rcloneAgent)
				require.NoError(s, s.volume.WriteFile(s.Context(), name, []byte(edit), 0o644))
				require.Contains(s, s.listForRclone(http.StatusMultiStatus, owncloudQuery), formatSHA1(edit))
				other, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", name, owncloudQuery, "Depth", depth)
				require.Contains(s, other, formatSHA1(edit), "another program gets the current version")
				body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", name, owncloudQuery, "Depth", depth, "User-Agent", rcloneAgent)
				require.Contains(s, body, formatSHA1(edit))
				require.Contains(s, body, fmt.Sprintf("getcontentlength>%d<", len(edit)))
				require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", name))
				s.requireContent(name, edit)
			}
		}
	})
}

func TestUnverifiedUploadOfRcloneExpires(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/job", " comment")
		time.Sleep(11 * time.Second)
		require.Contains(s, s.describeForRclone("/job"), formatSHA1("TODO comment"))
	})
}

func TestConcurrentUploadsOfRcloneKeepTheFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "first", "User-Agent", rcloneAgent)
		s.requireStatus(http.StatusNoContent, "PUT", "/job", "second", "User-Agent", rcloneAgent)
		require.Contains(s, s.describeForRclone("/job"), formatSHA1("second"))
		s.requireStatus(http.StatusConflict, "DELETE", "/job", "", "User-Agent", rcloneAgent)
		time.Sleep(11 * time.Second)
		s.requireStatus(http.StatusNoContent, "DELETE", "/job", "", "User-Agent", rcloneAgent)
	})
}

func TestRcloneGetsChecksumOfASingleFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		require.NoError(t, s.volume.WriteFile(s.Context(), "/file", []byte("100"), 0o644))
		require.Contains(s, s.describeForRclone("/file"), formatSHA1("100"))
	})
}

// rclone removes a directory by a recursive DELETE, after a listing has shown no entries.
func TestRcloneRemovesOnlyEmptyDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		listAndDelete := func(name string, expectedStatus int, afterListing func() error) {
			s.requireStatus(http.StatusMultiStatus, "PROPFIND", name+"/", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
			require.NoError(s, afterListing())
			s.requireStatus(expectedStatus, "DELETE", name+"/", "", "User-Agent", rcloneAgent)
		}
		for _, name := range []string{"/empty", "/links", "/raced"} {
			s.requireStatus(http.StatusCreated, "MKCOL", name, "")
		}
		require.NoError(s, s.volume.Symlink(s.Context(), "target", "/links/link"))
		doNothing := func() error { return nil }
		listAndDelete("/empty", http.StatusNoContent, doNothing)
		s.requireStatus(http.StatusCreated, "MKCOL", "/empty", "")
		s.requireStatus(http.StatusCreated, "PUT", "/empty/new", "")
		s.requireStatus(http.StatusConflict, "DELETE", "/empty/", "", "User-Agent", rcloneAgent) // Another rclone has listed it too.
		listAndDelete("/links", http.StatusConflict, doNothing)
		require.NoError(s, s.volume.Mkdir(s.Context(), "/replaced", 0o755))
		listAndDelete("/replaced", http.StatusConflict, func() error {
			return errors.Join(s.volume.Remove(s.Context(), "/replaced"), s.volume.WriteFile(s.Context(), "/replaced", nil, 0o644))
		})
		listAndDelete("/raced", http.StatusConflict, func() error { return s.volume.WriteFile(s.Context(), "/raced/new", nil, 0o644) })
		listAndDelete("/raced", http.StatusConflict, doNothing) // The listing can be another process's.
		time.Sleep(time.Hour)
		s.requireStatus(http.StatusConflict, "DELETE", "/raced/", "", "User-Agent", rcloneAgent) // rclone repeats it after a timeout.
		listAndDelete("/raced", http.StatusNoContent, doNothing)                                 // This is rclone purge.
	})
}

func TestRcloneKeepsUploadIntoDirectoryThatWasEmpty(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "MKCOL", "/inbox", "")
		finish := s.startStalledPut("/inbox/file")
		s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/inbox/", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
		status := s.startRequest("DELETE", "/inbox/", http.NoBody, "User-Agent", rcloneAgent)
		time.Sleep(time.Minute)
		require.Equal(s, http.StatusCreated, finish())
		require.Equal(s, http.StatusConflict, <-status)
	})
}

// After a failed listing, rclone 1.73 overwrites the directory's files despite --ignore-existing.
func TestListingHashesHoles(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		file, err := s.volume.Create(s.Context(), "/disk.img")
		require.NoError(t, err)
		defer file.Close()
		const mebibyteCount = 1025
		require.NoError(t, file.Truncate(mebibyteCount<<20))
		expected, zeros := sha1.New(), make([]byte, 1<<20)
		for range mebibyteCount {
			expected.Write(zeros)
		}
		require.Contains(t, s.listForRclone(http.StatusMultiStatus, owncloudQuery), fmt.Sprintf("SHA1:%x", expected.Sum(nil)))
	})
}

func TestDamagedFileFailsOnlyItsChecksumProperty(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		writer, err := vfs.NewClient(cluster.Dial("writer", nil), "").Volume(t.Context(), strings.ToLower(t.Name()))
		require.NoError(t, err)
		const intactSize, fileSize = 1 << 20, 2 << 20
		require.NoError(t, writer.WriteFile(t.Context(), "/report", make([]byte, fileSize), 0o644))
		time.Sleep(time.Minute)
		for _, node := range cluster.Storage {
			node.Crash()
		}
		for _, node := range cluster.Storage {
			node.EmptyDrive(0)
			node.Start()
		}
		time.Sleep(time.Minute)
		file, err := writer.OpenFile(t.Context(), "/report", os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, intactSize), 0)
		require.NoError(t, errors.Join(err, file.Close()))
		require.NoError(t, writer.WriteFile(t.Context(), "/neighbor", []byte("intact"), 0o644))

		const failedProperty = "SHA1:unreadable MD5:unreadable</checksum></checksums></D:prop><D:status>HTTP/1.1 500 "
		listing := s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		require.Contains(t, listing, fmt.Sprintf("SHA1:%x", sha1.Sum([]byte("intact"))))
		require.Equal(t, 1, strings.Count(listing, failedProperty))
		lookup, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/report", owncloudQuery, "Depth", "0", "User-Agent", rcloneAgent)
		require.Regexp(t, fmt.Sprintf(">%d<.*200 OK.*%s", fileSize, failedProperty), lookup)

		s.requireStatus(http.StatusInternalServerError, "GET", "/report", "")
		s.requireStatus(http.StatusPartialContent, "GET", "/report", "", "Range", "bytes=0-99")

		s.requireStatus(http.StatusNoContent, "PUT", "/report", "900", "User-Agent", rcloneAgent, modifyTimeHeader, "1000")
		require.Contains(t, s.listForRclone(http.StatusMultiStatus, owncloudQuery), fmt.Sprintf("SHA1:%x", sha1.Sum([]byte("900"))))
	})
}

func TestSlowListingSendsKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		e := &exchange{response: recorder}
		require.NoError(t, e.runWithKeepalive(func() error {
			time.Sleep(2*keepaliveInterval + time.Second)
			return nil
		}))
		require.NoError(t, e.appendMultistatus(multistatusEnd))
		require.True(t, recorder.Flushed)
		require.Equal(t, http.StatusMultiStatus, recorder.Code)
		require.Contains(t, recorder.Body.String(), multistatusStart+"\n\n"+multistatusEnd)
	})
}

func (s *testServer) describeOnOtherConnection(path string) string {
	request := s.newRequest("PROPFIND", path, strings.NewReader(owncloudQuery), "User-Agent", rcloneAgent)
	request.RemoteAddr = "127.0.0.1:2"
	body, _ := s.requireResponse(http.StatusMultiStatus, request)
	return body
}

func TestLookupByAnotherRcloneKeepsEditedUpload(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		require.Contains(s, s.describeOnOtherConnection("/job"), formatSHA1("TODO"))
		s.appendOutsideWebDAV("/job", " comment")
		require.Contains(s, s.describeOnOtherConnection("/job"), formatSHA1("TODO comment"))
		require.Contains(s, s.describeForRclone("/job"), formatSHA1("TODO comment"))
		require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/job"))

		// The first lookup is that of a second uploading rclone.
		s.requireStatus(http.StatusCreated, "PUT", "/other", "TODO", "User-Agent", rcloneAgent)
		s.describeForRclone("/other")
		s.appendOutsideWebDAV("/other", " comment")
		s.describeForRclone("/other")
		s.requireStatus(http.StatusConflict, "DELETE", "/other", "", "User-Agent", rcloneAgent)
	})
}

func TestVerificationOnNewConnectionDeletesNoEdit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		for name, expectedStatus := range map[string]int{"/unchanged": http.StatusNoContent, "/edited": http.StatusConflict} {
			s.requireStatus(http.StatusCreated, "PUT", name, "TODO", "User-Agent", rcloneAgent)
			if name == "/edited" {
				require.NoError(s, s.volume.WriteFile(s.Context(), name, []byte("DONE"), 0o644))
			}
			time.Sleep(time.Minute)
			s.describeOnOtherConnection(name)
			s.requireStatus(expectedStatus, "DELETE", name, "", "User-Agent", rcloneAgent)
		}
	})
}

// sendAsRclone returns the status of a request without a body.
func (s *testServer) sendAsRclone(method, path string, headers ...string) int {
	return <-s.startRequest(method, path, http.NoBody, append(headers, "User-Agent", rcloneAgent)...)
}

// readIfExists returns the contents of path, or "" if it is missing.
func (s *testServer) readIfExists(path string) string {
	contents, err := s.volume.ReadFile(s.Context(), path)
	if !isMissing(err) {
		require.NoError(s, err)
	}
	return string(contents)
}

// verifyAsRclone ends a transfer as rclone does: it sends a DELETE unless path has the checksum of sourceContents.
func (s *testServer) verifyAsRclone(path, sourceContents string) (isVerified bool) {
	if isVerified = strings.Contains(s.describeForRclone(path), formatSHA1(sourceContents)); !isVerified {
		s.sendAsRclone("DELETE", path)
	}
	return isVerified
}

// requireRestorable restores the trash's versions of path, which must have the expected contents, newest first.
func (s *testServer) requireRestorable(path string, expected ...string) {
	s.Helper()
	time.Sleep(time.Minute) // Without the trash, a removed file is reclaimed by then.
	entries, err := s.volume.ListTrash(s.Context())
	require.NoError(s, err)
	var actual []string
	for _, entry := range entries {
		if entry.Path == path {
			restored, err := s.volume.RestoreTrash(s.Context(), entry.ID, fmt.Sprint("/restored", entry.ID))
			require.NoError(s, err)
			actual = append(actual, s.readIfExists(restored.Path))
		}
	}
	require.Equal(s, expected, actual)
}
