package dav

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestDriveServesEachVolumeAsCollection(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		alice, _ := cluster.AddPersonDevice(administrator, "alice", "laptop")
		for _, name := range []string{"a & b", "other", "secret"} {
			require.NoError(t, administrator.CreateVolume(ctx, name))
		}
		require.NoError(t, administrator.GrantPerson(ctx, "a & b", "alice", wire.Role_WRITER))
		require.NoError(t, administrator.GrantPerson(ctx, "other", "alice", wire.Role_WRITER))
		volume, err := vfs.NewClient(administrator, "").Volume(ctx, "a & b")
		require.NoError(t, err)
		s := &testServer{T: t, volume: volume, handler: NewDriveHandler(vfs.NewClient(alice, "").NewVolumeSet(nil), testPassword, slog.New(slog.DiscardHandler))}
		const root, href = "/a%20&%20b", "<D:href>/a%20&amp;%20b/"
		listDirectory := func(path string) string {
			body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, "", "Depth", "1")
			_, err := parseXML([]byte(body))
			require.NoError(t, err)
			return body
		}
		require.Contains(t, listDirectory("/"), href+"<")
		require.NotContains(t, listDirectory("/"), "secret")
		s.requireStatus(http.StatusNotFound, "PROPFIND", "/secret/", "", "Depth", "1")

		s.requireStatus(http.StatusCreated, "PUT", root+"/first", "text")
		s.requireStatus(http.StatusCreated, "MOVE", root+"/first", "", "Destination", root+"/file")
		require.Contains(t, listDirectory(root), href+"<")
		require.Contains(t, listDirectory(root+"/"), href+"file<")
		index, _ := s.requireStatus(http.StatusOK, "GET", root+"/", "")
		require.Contains(t, index, `href="/a%20&amp;%20b/file"`)
		body, header := s.requireStatus(http.StatusOK, "LOCK", root+"/file", lockInfo)
		require.Contains(t, body, "<D:lockroot>"+href+"file<")
		s.requireStatus(http.StatusLocked, "PUT", root+"/file", "refused")
		s.requireStatus(http.StatusCreated, "PUT", "/other/file", "the lock does not apply")
		condition := "(" + header.Get("Lock-Token") + ")"
		s.requireStatus(http.StatusBadGateway, "PUT", root+"/file", "refused", "If", "</other/file> "+condition)
		s.requireStatus(http.StatusNoContent, "PUT", root+"/file", "new", "If", "<"+root+"/file> "+condition)

		for _, destination := range []string{root + "/file", "/other2/file", "/"} {
			s.requireStatus(http.StatusBadGateway, "MOVE", "/other/file", "", "Destination", destination)
		}
		s.requireStatus(http.StatusBadRequest, "PUT", "/other/.."+root+"/file", "refused")
		s.requireStatus(http.StatusForbidden, "MKCOL", "/new", "")
		s.requireStatus(http.StatusConflict, "PUT", "/new/file", "")
		s.requireStatus(http.StatusForbidden, "DELETE", "/", "")
		s.requireStatus(http.StatusBadRequest, "DELETE", "/other/", "")
		s.requireStatus(http.StatusOK, "GET", "/other/file", "")
		s.requireContent("/file", "new")

		_, err = administrator.Deny(ctx, "other", "alice")
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.NotContains(t, listDirectory("/"), "other")
		s.requireStatus(http.StatusNotFound, "GET", "/other/file", "")
	})
}
