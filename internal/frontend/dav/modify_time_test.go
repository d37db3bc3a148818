package dav

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsSetModificationTimes(t *testing.T) {
	s := startServer(t)
	requireTime := func(path string, expected int64) {
		t.Helper()
		info, err := s.volume.Stat(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, expected, info.ModTime().Unix())
	}
	_, header := s.requireStatus(http.StatusCreated, "PUT", "/a", "v1", "X-OC-Mtime", "0")
	require.Equal(t, "accepted", header.Get("X-OC-Mtime"))
	requireTime("/a", 0)
	s.requireStatus(http.StatusNoContent, "PUT", "/a", "v2", "X-OC-Mtime", "-2000", "If-Match", s.getTag("/a"))
	requireTime("/a", -2000)
	s.requireStatus(http.StatusCreated, "COPY", "/a", "", "X-OC-Mtime", "3000", "Destination", "/b")
	requireTime("/b", 3000)
	s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/b", `<propertyupdate xmlns="DAV:"><set><prop><lastmodified>4000</lastmodified></prop></set></propertyupdate>`)
	requireTime("/b", 4000)
	for _, invalid := range []string{"today", "253402300800", "-62135596800"} {
		s.requireStatus(http.StatusBadRequest, "PUT", "/a", "v3", "X-OC-Mtime", invalid)
	}
	s.requireContent("/a", "v2")
}

func FuzzParseUnixTime(f *testing.F) {
	f.Add("253402300799")
	f.Add("-62135596799")
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := parseUnixTime(text); err == nil {
			actual, err := http.ParseTime(expected.UTC().Format(http.TimeFormat))
			require.NoError(t, err)
			require.True(t, expected.Equal(actual))
		}
	})
}
