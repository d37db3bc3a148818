package dav

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	testPassword = "test-password"
	lockInfo     = `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>`
)

func TestMain(m *testing.M) { os.Exit(devclustertest.RunWithCluster(m)) }

type testServer struct {
	*testing.T
	volume  *vfs.Volume
	handler http.Handler
	url     string
}

func newTestServer(t *testing.T, session *vfs.Client) *testServer {
	name := strings.ToLower(t.Name())
	require.NoError(t, session.CreateVolume(t.Context(), name))
	volume, err := session.Volume(t.Context(), name)
	require.NoError(t, err)
	return &testServer{T: t, volume: volume, handler: NewHandler(volume, testPassword, slog.New(slog.DiscardHandler))}
}

// startServer serves a new volume on a loopback port.
func startServer(t *testing.T) *testServer {
	session, err := vfs.Connect(t.Context(), "")
	require.NoError(t, err)
	t.Cleanup(func() { session.Close() })
	s := newTestServer(t, session)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = httpserver.Serve(t.Context(), listener, s.handler) }()
	s.url = "http://" + listener.Addr().String()
	return s
}

// newRequest takes headers as pairs of name and value.
func (s *testServer) newRequest(method, path string, body io.Reader, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(s.Context(), method, s.url+path, body)
	require.NoError(s, err)
	request.SetBasicAuth(UserName, testPassword)
	if method == http.MethodPut && slices.Contains(headers, rcloneAgent) { // With the vendor owncloud, each upload has a time.
		request.Header.Set(modifyTimeHeader, strconv.FormatInt(time.Now().Unix(), 10))
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

// sendRequest calls the handler directly if the server has no port.
func (s *testServer) sendRequest(request *http.Request) (*http.Response, error) {
	if s.url != "" {
		return http.DefaultClient.Do(request)
	}
	recorder := httptest.NewRecorder()
	s.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (s *testServer) requireResponse(expectedStatus int, request *http.Request) (body string, header http.Header) {
	s.Helper()
	response, err := s.sendRequest(request)
	require.NoError(s, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s, err)
	require.Equal(s, expectedStatus, response.StatusCode, "%s %s: %.200s", request.Method, request.URL.Path, content)
	return string(content), response.Header
}

func (s *testServer) requireStatus(expected int, method, path, body string, headers ...string) (string, http.Header) {
	s.Helper()
	return s.requireResponse(expected, s.newRequest(method, path, strings.NewReader(body), headers...))
}

func (s *testServer) requireContent(path, expected string) {
	s.Helper()
	actual, err := s.volume.ReadFile(s.Context(), path)
	require.NoError(s, err)
	require.True(s, expected == string(actual), "%s has %d bytes: %.50q", path, len(actual), actual)
}

func (s *testServer) getTag(path string) string {
	_, header := s.requireStatus(http.StatusOK, "HEAD", path, "")
	return header.Get("ETag")
}

func TestAccessNeedsCredentialAndLocalHost(t *testing.T) {
	s := startServer(t)
	for _, method := range []string{"OPTIONS", "GET", "PUT", "PROPFIND"} {
		s.requireStatus(http.StatusUnauthorized, method, "/a", "", "Authorization", "")
		request := s.newRequest(method, "/a", nil)
		request.SetBasicAuth(UserName, testPassword+"x")
		s.requireResponse(http.StatusUnauthorized, request)
		request = s.newRequest(method, "/a", nil)
		request.Host = "rebound.example"
		s.requireResponse(http.StatusMisdirectedRequest, request)
	}
	s.requireStatus(http.StatusNotFound, "GET", "/a", "")
	s.requireStatus(http.StatusCreated, "PUT", "/a.html", "<script></script>")
	_, header := s.requireStatus(http.StatusOK, "GET", "/a.html", "")
	require.Contains(t, header.Get("Content-Security-Policy"), "sandbox")
	require.Equal(t, "no-store", header.Get("Cache-Control"))
}

func TestListing(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusConflict, "PUT", "/d/a", "")
	s.requireStatus(http.StatusCreated, "MKCOL", "/d/", "")
	s.requireStatus(http.StatusMethodNotAllowed, "MKCOL", "/d/", "")
	s.requireStatus(http.StatusMethodNotAllowed, "PUT", "/d", "")
	s.requireStatus(http.StatusCreated, "PUT", "/d/%3Ca%3E", "")
	require.NoError(t, s.volume.Symlink(t.Context(), ".", "/d/loop"))
	listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/d/", "", "Depth", "1")
	require.Contains(t, listing, "&lt;a&gt;")
	require.Contains(t, listing, s.getTag("/d/%3Ca%3E"))
	require.NotContains(t, listing, "loop")
	s.requireStatus(http.StatusForbidden, "PROPFIND", "/d/", "", "Depth", "infinity")
	s.requireStatus(http.StatusBadRequest, "DELETE", "/", "")
	s.requireStatus(http.StatusNoContent, "DELETE", "/d/", "")
	s.requireStatus(http.StatusNotFound, "PROPFIND", "/d/", "", "Depth", "0")
}

func TestInterruptedPutKeepsOldFile(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "PUT", "/a", "old")
	for _, size := range []int{0, 100, 5 << 20} {
		// net/http reports a connection that closes within the body as io.ErrUnexpectedEOF.
		body := io.MultiReader(bytes.NewReader(bytes.Repeat([]byte{1}, size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		response := httptest.NewRecorder()
		s.handler.ServeHTTP(response, s.newRequest("PUT", "/a", body))
		require.Equal(t, http.StatusBadRequest, response.Code)
		s.requireContent("/a", "old")
	}
	s.requireStatus(http.StatusBadRequest, "PUT", "/a", "x", "Content-Range", "bytes 1-1/3")
	s.requireStatus(http.StatusNoContent, "PUT", "/a", "")
	s.requireContent("/a", "")
}

func TestTagsAndConditions(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/a", "first", "If-Match", "*")
	s.requireStatus(http.StatusCreated, "PUT", "/a", "first", "If-None-Match", "*")
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/a", "other", "If-None-Match", "*")
	first := s.getTag("/a")
	s.requireStatus(http.StatusNotModified, "GET", "/a", "", "If-None-Match", first)
	s.requireStatus(http.StatusNoContent, "PUT", "/a", "again", "If-Match", `"other", `+first)
	second := s.getTag("/a")
	require.NotEqual(t, first, second)
	s.requireStatus(http.StatusPreconditionFailed, "DELETE", "/a", "", "If-Match", first)
	body, _ := s.requireStatus(http.StatusPartialContent, "GET", "/a", "", "Range", "bytes=1-2", "If-Range", second)
	require.Equal(t, "ga", body)

	// Another client changes the file during an upload.
	source := hookReader(func() { require.NoError(t, s.volume.Truncate(t.Context(), "/a", 4)) })
	response := httptest.NewRecorder()
	s.handler.ServeHTTP(response, s.newRequest("PUT", "/a", source, "If-Match", second))
	require.Equal(t, http.StatusPreconditionFailed, response.Code)
	body, _ = s.requireStatus(http.StatusOK, "GET", "/a", "", "Range", "bytes=1-2", "If-Range", second)
	require.Equal(t, "agai", body)
}

// hookReader calls itself and is empty.
type hookReader func()

func (r hookReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// hookRecorder calls afterFirstWrite once the first part of the body is written.
type hookRecorder struct {
	*httptest.ResponseRecorder
	afterFirstWrite func()
}

func (r hookRecorder) Write(data []byte) (int, error) {
	if r.Body.Len() == 0 {
		defer r.afterFirstWrite()
	}
	return r.ResponseRecorder.Write(data)
}

func TestRangedGetReadsOneGeneration(t *testing.T) {
	s := startServer(t)
	content := strings.Repeat("0123456", 1<<20)
	s.requireStatus(http.StatusCreated, "PUT", "/a", content)
	body, _ := s.requireStatus(http.StatusPartialContent, "GET", "/a", "", "Range", "bytes=-3,1-2")
	require.Regexp(t, `(?s)\r\n456\r\n.*\r\n12\r\n`, body)
	tag := s.getTag("/a")
	response := hookRecorder{httptest.NewRecorder(), func() { require.NoError(t, s.volume.Truncate(t.Context(), "/a", 0)) }}
	s.handler.ServeHTTP(response, s.newRequest("GET", "/a", nil, "Range", "bytes=5-"))
	require.True(t, content[5:] == response.Body.String())
	require.Equal(t, tag, response.Header().Get("ETag"))
	s.requireContent("/a", "")
}

func TestCopyAndMoveLoseNothing(t *testing.T) {
	s := startServer(t)
	require.NoError(t, s.volume.MkdirAll(t.Context(), "/d/e", 0o755))
	require.NoError(t, s.volume.Symlink(t.Context(), "/d/e", "/link"))
	s.requireStatus(http.StatusCreated, "PUT", "/d/e/a", "kept")
	for _, method := range []string{"COPY", "MOVE"} {
		s.requireStatus(http.StatusNotFound, method, "/missing", "", "Destination", "/d/e/a")
		s.requireStatus(http.StatusConflict, method, "/d/e/a", "", "Destination", "/missing/a")
		for _, paths := range [][2]string{{"/d/e/a", "/d"}, {"/link/a", "/d"}, {"/d", "/link/new"}, {"/d/", "/d"}, {"/d/e/a", "/link/a"}, {"/d", "/"}} {
			s.requireStatus(http.StatusForbidden, method, paths[0], "", "Destination", s.url+paths[1])
		}
		s.requireContent("/d/e/a", "kept")
	}
	require.NoError(t, s.volume.Symlink(t.Context(), "e/a", "/d/relative"))
	s.requireStatus(http.StatusBadRequest, "MOVE", "/d/e/a", "", "Destination", "/name#suffix")
	s.requireStatus(http.StatusCreated, "COPY", "/d", "", "Destination", "/copy")
	s.requireContent("/copy/relative", "kept")
	s.requireStatus(http.StatusCreated, "PUT", "/b", "other")
	s.requireStatus(http.StatusPreconditionFailed, "MOVE", "/copy/e/a", "", "Destination", "/b", "Overwrite", "F")
	s.requireStatus(http.StatusNoContent, "MOVE", "/copy/e/a", "", "Destination", "/b")
	s.requireContent("/b", "kept")
}

func TestLocks(t *testing.T) {
	s := startServer(t)
	_, header := s.requireStatus(http.StatusCreated, "LOCK", "/a", lockInfo)
	s.requireContent("/a", "")
	s.requireStatus(http.StatusLocked, "PUT", "/a", "other")
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/a", "stale", "If", "("+header.Get("Lock-Token")+` ["other"])`)
	s.requireStatus(http.StatusNoContent, "PUT", "/a", "owner", "If", "("+header.Get("Lock-Token")+" ["+s.getTag("/a")+"])")
	s.requireStatus(http.StatusNoContent, "UNLOCK", "/a", "", "Lock-Token", header.Get("Lock-Token"))
	s.requireStatus(http.StatusOK, "LOCK", "/a", lockInfo)
	s.requireContent("/a", "owner")
}

// acquireLock returns an If header with the token of a new lock.
func (s *testServer) acquireLock(expectedStatus int, path, body string, headers ...string) string {
	s.Helper()
	_, header := s.requireStatus(expectedStatus, "LOCK", path, body, headers...)
	return "(" + header.Get("Lock-Token") + ")"
}

func TestLocksFollowTheNamespace(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "MKCOL", "/d", "")
	first, other := s.acquireLock(http.StatusCreated, "/d/a", lockInfo), s.acquireLock(http.StatusCreated, "/other", lockInfo)
	s.requireStatus(http.StatusLocked, "DELETE", "/d", "")
	s.requireStatus(http.StatusLocked, "MOVE", "/d", "", "Destination", "/e")
	s.requireStatus(http.StatusLocked, "LOCK", "/d", lockInfo)
	s.requireStatus(http.StatusLocked, "PUT", "/d/a", "", "If", "<"+s.url+"/other> "+other)

	// An editor saves by moving its locked file away and a new one into its place.
	s.requireStatus(http.StatusCreated, "MOVE", "/d/a", "", "Destination", "/d/backup", "If", first)
	s.requireStatus(http.StatusCreated, "PUT", "/d/a", "new")
	s.requireStatus(http.StatusNoContent, "MOVE", "/d/a", "", "Destination", "/other", "If", other)
	s.requireStatus(http.StatusLocked, "DELETE", "/other", "")
	s.requireStatus(http.StatusNoContent, "DELETE", "/other", "", "If", other)
	s.requireStatus(http.StatusCreated, "PUT", "/other", "")

	// A lock of depth 0 protects the names in a directory, and not the contents.
	s.acquireLock(http.StatusOK, "/d", lockInfo, "Depth", "0")
	s.requireStatus(http.StatusLocked, "PUT", "/d/new", "")
	s.requireStatus(http.StatusLocked, "DELETE", "/d/backup", "")
	s.requireStatus(http.StatusNoContent, "PUT", "/d/backup", "")
}

func TestSharedLocksExpire(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("client", nil), ""))
		shared := strings.Replace(lockInfo, "exclusive", "shared", 1)
		first := s.acquireLock(http.StatusCreated, "/a", shared, "Timeout", "Second-5")
		s.acquireLock(http.StatusOK, "/a", shared, "Timeout", "Second-5")
		s.requireStatus(http.StatusLocked, "LOCK", "/a", lockInfo)
		s.requireStatus(http.StatusNoContent, "PUT", "/a", "", "If", first)
		s.requireStatus(http.StatusOK, "LOCK", "/a", "", "If", first, "Timeout", "Second-20")
		time.Sleep(10 * time.Second)
		listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/a", "")
		require.Equal(t, 1, strings.Count(listing, "<D:activelock>"))
		s.requireStatus(http.StatusLocked, "PUT", "/a", "")
		time.Sleep(11 * time.Second)
		s.requireStatus(http.StatusNoContent, "PUT", "/a", "")
	})
}

func TestOneConditionalPutWins(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "PUT", "/a", "")
	tag, statuses := s.getTag("/a"), make([]int, 8)
	var writers sync.WaitGroup
	for index := range statuses {
		request := s.newRequest("PUT", "/a", strings.NewReader(strconv.Itoa(index)), "If-Match", tag)
		writers.Go(func() {
			response := httptest.NewRecorder()
			s.handler.ServeHTTP(response, request)
			statuses[index] = response.Code
		})
	}
	writers.Wait()
	s.requireContent("/a", strconv.Itoa(slices.Index(statuses, http.StatusNoContent)))
	require.Len(t, slices.DeleteFunc(statuses, func(status int) bool { return status == http.StatusPreconditionFailed }), 1)

	s.requireStatus(http.StatusNoContent, "PUT", "/a", "kept", "If", "(["+s.getTag("/a")+"])")
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/a", "", "If-Unmodified-Since", "Sat, 03 Feb 2001 04:05:06 GMT")
	s.requireStatus(http.StatusBadRequest, "PUT", "/a", "short", "X-Expected-Entity-Length", "6")
	s.requireContent("/a", "kept")
}

func TestDeadProperties(t *testing.T) {
	s := startServer(t)
	setProperties := func(properties string) string {
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/d/a",
			`<D:propertyupdate xmlns:D="DAV:" xmlns:Z="urn:schemas-microsoft-com:"><D:set><D:prop>`+properties+`</D:prop></D:set></D:propertyupdate>`)
		return body
	}
	s.requireStatus(http.StatusCreated, "MKCOL", "/d", "")
	s.requireStatus(http.StatusCreated, "PUT", "/d/a", "")
	require.Contains(t, setProperties(`<Z:color>r&amp;d</Z:color><Z:Win32LastModifiedTime>Sat, 03 Feb 2001 04:05:06 GMT</Z:Win32LastModifiedTime>`), "200 OK")
	_, header := s.requireStatus(http.StatusOK, "HEAD", "/d/a", "")
	require.Equal(t, "Sat, 03 Feb 2001 04:05:06 GMT", header.Get("Last-Modified"))
	require.Regexp(t, "403 Forbidden.*424 Failed", setProperties(`<Z:color>blue</Z:color><D:getetag>x</D:getetag>`))
	require.Contains(t, setProperties(`<Z:color>`+strings.Repeat("x", maxPropertyBytes)+`</Z:color>`), "507 Insufficient")

	s.requireStatus(http.StatusNoContent, "PUT", "/d/a", "new")
	s.requireStatus(http.StatusCreated, "COPY", "/d", "", "Destination", "/copy")
	listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/copy", "", "Depth", "1")
	require.Contains(t, listing, `<color xmlns="urn:schemas-microsoft-com:">r&amp;d</color>`)
}

func FuzzParseXML(f *testing.F) {
	f.Add([]byte(lockInfo))
	f.Add([]byte(`<a:b xmlns:a="x" xmlns="y" a:c="&quot;" xml:lang="en"><d xmlns="">e<![CDATA[<]]></d></a:b>`))
	f.Fuzz(func(t *testing.T, document []byte) {
		root, _ := parseXML(document)
		if root == nil || len(document) > maxNodeCount {
			return
		}
		reparsed, err := parseXML([]byte(root.formatXML()))
		require.NoError(t, err)
		require.Equal(t, root.formatXML(), reparsed.formatXML())
	})
}

func FuzzParseIfHeader(f *testing.F) {
	f.Add(`<http://localhost/a> (<token> ["tag"]) (Not <DAV:no-lock>)`)
	f.Fuzz(func(t *testing.T, header string) {
		lists, err := parseIfHeader(header)
		require.Equal(t, err == nil && strings.TrimSpace(header) != "", len(lists) > 0)
		for _, list := range lists {
			require.NotEmpty(t, list.conditions)
		}
	})
}

func TestOutageIsNeverMissingData(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("client", nil), ""))
		require.NoError(t, s.volume.WriteFile(t.Context(), "/a", []byte("a"), 0o600))
		// The first write describes the directory itself, and precedes the reading of its entries.
		partial := hookRecorder{httptest.NewRecorder(), cluster.Meta[0].Crash}
		require.PanicsWithValue(t, http.ErrAbortHandler, func() {
			s.handler.ServeHTTP(partial, s.newRequest("PROPFIND", "/", http.NoBody, "Depth", "1"))
		})
		for _, method := range []string{"GET", "HEAD", "PUT", "DELETE", "MKCOL", "PROPFIND", "COPY", "MOVE"} {
			response := httptest.NewRecorder()
			s.handler.ServeHTTP(response, s.newRequest(method, "/a", http.NoBody, "Depth", "0", "Destination", "/b"))
			require.Equal(t, http.StatusServiceUnavailable, response.Code, method)
		}
	})
}
