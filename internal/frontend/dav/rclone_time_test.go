package dav

import (
	"net/http"
	"os"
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

func TestRcloneGetsAnotherTimeInEachListingOfABusyFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		file, err := s.volume.OpenFile(s.Context(), "/ledger", os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		defer file.Close()
		var listedTimes []string
		for _, path := range []string{"/", "/", "/ledger", "/ledger", "/"} {
			start, listedTime := time.Now(), make(chan string, 1)
			go func() { listedTime <- s.getTimeForRclone(path) }()
			for isListed := false; !isListed; isListed = len(listedTime) > 0 {
				time.Sleep(70 * time.Millisecond)
				_, err := file.WriteAt([]byte("100"), 0)
				require.NoError(t, err)
				require.Less(t, time.Since(start), 4*time.Second)
			}
			actual := <-listedTime
			require.NotContains(t, listedTimes, actual)
			listedTimes = append(listedTimes, actual)
		}
		require.NotContains(t, listedTimes, s.getTimeForRclone("/"), "the last write follows the last listing")
	})
}

// The second upload has an edit from the second of the first, and comes as soon as a download has listed that.
func TestRcloneGetsAnotherTimeForEachUpload(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sleepUntilFraction(time.Millisecond)
		sourceTime := strconv.FormatInt(time.Now().Unix(), 10)
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100", "User-Agent", rcloneAgent, modifyTimeHeader, sourceTime)
		firstTime := s.getTimeForRclone("/")
		s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "900", "User-Agent", rcloneAgent, modifyTimeHeader, sourceTime)
		require.NotEqual(t, firstTime, s.getTimeForRclone("/"))
	})
}
