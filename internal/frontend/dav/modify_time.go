package dav

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"time"
)

// RFC 4918 has no way to set a modification time, without which a sync tool can compare only sizes.
// This file has the extensions that clients use instead.

// modifyTimeHeader is ownCloud's header for the time of a PUT, COPY or MOVE, in Unix seconds.
const modifyTimeHeader = "X-OC-Mtime"

// maxUnixSeconds ends the year 9999, the last that an HTTP date can express.
const maxUnixSeconds = 253402300799

func parseUnixTime(text string) (time.Time, error) {
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil || seconds <= (time.Time{}).Unix() || seconds > maxUnixSeconds {
		return time.Time{}, newStatusError(http.StatusBadRequest, "the modification time is %q, expected whole Unix seconds within the years 1 to 9999", text)
	}
	return time.Unix(seconds, 0), nil
}

// findTimeParser returns the parser of a property that sets the modification time, or nil for any other.
func findTimeParser(name xml.Name) func(string) (time.Time, error) {
	switch name {
	case xml.Name{Space: "urn:schemas-microsoft-com:", Local: "Win32LastModifiedTime"}:
		return http.ParseTime
	case xml.Name{Space: davNamespace, Local: "lastmodified"}: // ownCloud's
		return parseUnixTime
	}
	return nil
}

// parseModifyTime sets e.modifyTime if the request has modifyTimeHeader.
func (e *exchange) parseModifyTime() (err error) {
	if text := e.request.Header.Get(modifyTimeHeader); text != "" {
		e.modifyTime, err = parseUnixTime(text)
	}
	return err
}

// applyModifyTime sets the time of name to e.modifyTime, unless that is zero.
func (e *exchange) applyModifyTime(name string) error {
	if e.modifyTime.IsZero() {
		return nil
	}
	if e.request.Method == "MOVE" { // It moves a symbolic link itself.
		return e.volume.Lchtimes(e.ctx, name, time.Time{}, e.modifyTime)
	}
	return e.volume.Chtimes(e.ctx, name, time.Time{}, e.modifyTime)
}
