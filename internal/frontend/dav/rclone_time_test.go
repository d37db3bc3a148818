package dav

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var listedTimePattern = regexp.MustCompile(`/ledger<.*?getlastmodified>([^<]+)<`)

// getTimeForRclone returns the time of /ledger in rclone's PROPFIND of path.
func (s *testServer) getTimeForRclone(path string) string {
	body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
	return listedTimePattern.FindStringSubmatch(body)[1]
}

// sleepUntilFraction returns at fraction after the start of the next second.
func sleepUntilFraction(fraction time.Duration) {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + fraction)))
}

func TestRcloneGetsAnotherTimeForEachVersion(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, path := range []string{"/", "/ledger"} {
			sleepUntilFraction(time.Millisecond)
			var listedTimes []string
			for _, contents := range []string{"100", "900", "500"} {
				require.NoError(t, s.volume.WriteFile(s.Context(), "/ledger", []byte(contents), 0o644))
				listedTime := s.getTimeForRclone(path)
				require.NotContains(t, listedTimes, listedTime, "PROPFIND %s", path)
				listedTimes = append(listedTimes, listedTime)
				info, err := s.volume.Stat(s.Context(), "/ledger")
				require.NoError(t, err)
				require.Equal(t, info.ModTime().UTC().Format(http.TimeFormat), listedTime)
			}
		}
	})
}

// getStoredTime returns the time of path in Unix seconds.
func (s *testServer) getStoredTime(path string) int64 {
	info, err := s.volume.Stat(s.Context(), path)
	require.NoError(s, err)
	return info.ModTime().Unix()
}

func TestUploadIsNotBackdatedToAListedTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, isBusy := range []bool{false, true} {
			for _, path := range []string{"/", "/ledger"} {
				sleepUntilFraction(100 * time.Millisecond)
				require.NoError(s, s.volume.WriteFile(s.Context(), "/ledger", []byte("100"), 0o644))
				response := make(chan string, 1)
				go func() { response <- s.getTimeForRclone(path) }()
				for isBusy && len(response) == 0 {
					require.NoError(s, s.volume.WriteFile(s.Context(), "/ledger", []byte("100"), 0o644))
					time.Sleep(70 * time.Millisecond)
				}
				listedTime, err := http.ParseTime(<-response)
				require.NoError(s, err)
				s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "900", "User-Agent", rcloneAgent, modifyTimeHeader, strconv.FormatInt(listedTime.Unix()+1, 10))
				s.describeForRclone("/ledger") // This is the verification.
				require.Greater(s, s.getStoredTime("/ledger"), listedTime.Unix(), "PROPFIND %s, isBusy %v", path, isBusy)
			}
		}
	})
}

// rclone bisync takes any other time than its source's for an edit in the volume.
func TestRcloneUploadKeepsRecentTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sourceTime := time.Now().Unix()
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100", "User-Agent", rcloneAgent, modifyTimeHeader, strconv.FormatInt(sourceTime, 10))
		require.Equal(s, sourceTime, s.getStoredTime("/ledger"))
		require.Equal(s, time.Unix(sourceTime, 0).UTC().Format(http.TimeFormat), s.getTimeForRclone("/"))

		sourceTime = time.Now().Unix()
		update := `<propertyupdate xmlns="DAV:"><set><prop><lastmodified>` + strconv.FormatInt(sourceTime, 10) + `</lastmodified></prop></set></propertyupdate>`
		s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/ledger", update, "User-Agent", rcloneAgent)
		require.Equal(s, sourceTime, s.getStoredTime("/ledger"))
	})
}

func TestRcloneGetsTrueTimeOfABusyFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sleepUntilFraction(time.Millisecond)
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		response := make(chan string, 1)
		go func() { response <- s.getTimeForRclone("/") }()
		time.Sleep(recentTimeLimit)
		s.appendOutsideWebDAV("/ledger", " 900")
		listedTime, err := http.ParseTime(<-response)
		require.NoError(s, err)
		expected := s.getStoredTime("/ledger")
		require.Equal(t, expected, listedTime.Unix())
	})
}

func TestRcloneMoveAppliesAcceptedTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		expected := s.getStoredTime("/ledger") - 3
		_, header := s.requireStatus(http.StatusCreated, "MOVE", "/ledger", "", "Destination", "/moved", "User-Agent", rcloneAgent, modifyTimeHeader, strconv.FormatInt(expected, 10))
		require.Equal(s, "accepted", header.Get(modifyTimeHeader))
		require.Equal(s, expected, s.getStoredTime("/moved"))
	})
}

// WebDAV has whole seconds, so only --checksum lets rclone find an edit that keeps the size and the second.
func TestChecksumSeparatesVersionsOfEqualSizeAndTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sourceTime := time.Now().UTC()
		for _, contents := range []string{"100", "900"} {
			require.NoError(s, s.volume.WriteFile(s.Context(), "/ledger", []byte(contents), 0o644))
			require.NoError(s, s.volume.Chtimes(s.Context(), "/ledger", sourceTime, sourceTime))
			require.Equal(s, sourceTime.Format(http.TimeFormat), s.getTimeForRclone("/"))
			require.Contains(s, s.listForRclone(http.StatusMultiStatus, owncloudQuery), formatSHA1(contents))
		}
	})
}
