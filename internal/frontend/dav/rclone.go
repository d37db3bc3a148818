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

// stableTimeAge is the age from which no later edit can get a time in the same second.
const stableTimeAge = recentTimeLimit + time.Second

// checksumsName is the property by which rclone shows that it also compares modification times.
var checksumsName = xml.Name{Space: "http://owncloud.org/ns", Local: "checksums"}

func (e *exchange) isFromRclone() bool { return strings.HasPrefix(e.request.UserAgent(), "rclone/") }

// checkRcloneVendor refuses to list files for an rclone that would compare only their sizes.
func (e *exchange) checkRcloneVendor(query propertyQuery) error {
	if e.isFromRclone() && (query.includesAll || query.hasName("getcontentlength")) && !slices.Contains(query.names, checksumsName) {
		return newStatusError(http.StatusForbidden, "rclone would skip every edit that keeps a file's size; pass --webdav-vendor owncloud. "+
			"With that vendor, this is a retry that has lost its body; repeat the command")
	}
	return nil
}

// checkRcloneUploadVendor refuses to replace name for an rclone without a vendor, which sends no time. It can list
// nothing, so it takes every name for free.
func (e *exchange) checkRcloneUploadVendor(name string) error {
	if e.request.Method == http.MethodPut && e.request.Header.Get(modifyTimeHeader) == "" {
		return newStatusError(http.StatusForbidden, "%q exists, and rclone cannot list it; pass --webdav-vendor owncloud", name)
	}
	return nil
}

// checkRcloneListingPath refuses a listing that rclone would take for an empty directory: that of a file, or one whose
// hrefs do not start with the requested path. rclone itself resolves "." and "..".
func (e *exchange) checkRcloneListingPath(info fs.FileInfo) error {
	if name := e.request.URL.Path; e.isFromRclone() && strings.HasSuffix(name, "/") && (!info.IsDir() || strings.Contains(name, "//")) {
		return newStatusError(http.StatusBadRequest, "the path %q has an extra slash, expected %q; correct the URL or the remote path", name, e.path)
	}
	return nil
}

// loadStableInfos returns the result of load. If rclone would get a time that a later version can have too, it waits
// until that time is stableTimeAge old, and calls load once more.
func (e *exchange) loadStableInfos(load func() ([]fs.FileInfo, error)) ([]fs.FileInfo, error) {
	lastStableTime := time.Now().Add(-stableTimeAge).Truncate(time.Second)
	infos, err := load()
	if err != nil || !e.isFromRclone() {
		return infos, err
	}
	latest, futureTime := lastStableTime, time.Now().Add(recentTimeLimit)
	for _, info := range infos {
		if second := info.ModTime().Truncate(time.Second); info.Mode().IsRegular() && second.After(latest) && second.Before(futureTime) {
			latest = second
		}
	}
	if latest.Equal(lastStableTime) {
		return infos, nil
	}
	select {
	case <-time.After(time.Until(latest.Add(stableTimeAge))):
		return load()
	case <-e.ctx.Done():
		return nil, e.ctx.Err()
	}
}
