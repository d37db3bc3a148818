package dav

import (
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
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

// The source gets an edit of equal size within the second of the uploaded version. rclone copies it only if the times differ.
func TestRcloneSyncCopiesEditInSecondOfUpload(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sleepUntilFraction(time.Millisecond)
		sourceTime := time.Now().UTC()
		headers := []string{"User-Agent", rcloneAgent, modifyTimeHeader, strconv.FormatInt(sourceTime.Unix(), 10)}
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100", headers...)
		require.True(s, s.verifyAsRclone("/ledger", "100"))
		if editTime := time.Now().UTC(); s.getTimeForRclone("/") != editTime.Format(http.TimeFormat) {
			s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "900", headers...)
		}
		contents := s.readIfExists("/ledger")
		knownbug.ExpectFailure(t, "known10", func(t require.TestingT) { require.Equal(t, "900", contents) })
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

// rclone sends the time from its listing, which can be early or precede an edit.
func TestRcloneMoveKeepsTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		expected := s.getStoredTime("/ledger")
		require.Equal(s, http.StatusCreated, s.sendAsRclone("MOVE", "/ledger", "Destination", "/moved", modifyTimeHeader, strconv.FormatInt(expected-3, 10)))
		require.Equal(s, expected, s.getStoredTime("/moved"))
	})
}

// If only the source's time has changed, rclone 1.73 sets it by a PROPPATCH. An edit of equal size follows in that second.
func TestRcloneSyncCopiesEditInSecondOfTimeUpdate(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100", modifyTimeHeader, "1")
		sleepUntilFraction(time.Millisecond)
		update := `<propertyupdate xmlns="DAV:"><set><prop><lastmodified>` + strconv.FormatInt(time.Now().Unix(), 10) + `</lastmodified></prop></set></propertyupdate>`
		s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/ledger", update, "User-Agent", rcloneAgent)
		if editTime := time.Now().UTC(); s.getTimeForRclone("/") != editTime.Format(http.TimeFormat) {
			s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "900", "User-Agent", rcloneAgent)
		}
		contents := s.readIfExists("/ledger")
		knownbug.ExpectFailure(t, "remote6", func(t require.TestingT) { require.Equal(t, "900", contents) })
	})
}
