package dav

// rclone decides by itself which files differ, by their sizes and by times in whole seconds. This file keeps it from
// taking an edit for no change.

import (
	"encoding/xml"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"
)

// recentTimeLimit is how long after the start of a second an edit can still get a time in it, with a margin for clocks.
const recentTimeLimit = 2 * time.Second

// checksumsName is the property by which rclone shows that it also compares modification times.
var checksumsName = xml.Name{Space: "http://owncloud.org/ns", Local: "checksums"}

func (e *exchange) isFromRclone() bool { return strings.HasPrefix(e.request.UserAgent(), "rclone/") }

// checkRcloneVendor refuses to list files for an rclone that would compare only their sizes.
func (e *exchange) checkRcloneVendor(query propertyQuery) error {
	if e.isFromRclone() && (query.includesAll || query.hasName("getcontentlength")) && !slices.Contains(query.names, checksumsName) {
		return newStatusError(http.StatusForbidden, "rclone would skip every edit that keeps a file's size; pass --webdav-vendor owncloud")
	}
	return nil
}

// backdateRecentTime returns the time that a copy by rclone gets. If the source can still change within the second of
// modifyTime, that is a second earlier, so the next run finds a difference and copies the file again.
func (e *exchange) backdateRecentTime(modifyTime time.Time) time.Time {
	if e.isFromRclone() && time.Since(modifyTime.Truncate(time.Second)).Abs() < recentTimeLimit {
		return modifyTime.Add(-time.Second)
	}
	return modifyTime
}

// waitForRecentTimes waits, for rclone, until no file of infos can change within the second of its time. After a wait,
// the caller looks the files up once more. So backdateRecentTime applies only to a file that has changed during the wait,
// and gives it a later second than any earlier response has.
func (e *exchange) waitForRecentTimes(infos ...fs.FileInfo) (hasWaited bool) {
	var delay time.Duration
	for _, info := range infos {
		second, limit := info.ModTime().Truncate(time.Second), recentTimeLimit
		if second.Equal(info.ModTime()) {
			limit += time.Second // Until then, another upload can be backdated to this time.
		}
		if e.isFromRclone() && info.Mode().IsRegular() && time.Until(second) < recentTimeLimit {
			delay = max(delay, time.Until(second.Add(limit)))
		}
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-e.ctx.Done(): // The next lookup fails.
		}
	}
	return delay > 0
}
