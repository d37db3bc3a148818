package dav

// rclone assumes that a failed PUT leaves a partial file, and sends one DELETE a second later. A PUT is atomic here, so
// that DELETE would remove a complete version.

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// failedUploadLifetime bounds how long the upload of a killed rclone, which sends no DELETE, stays on record.
const failedUploadLifetime = 10 * time.Minute

// failedUploads has, by request path, the IDs of the PUTs of rclone that have failed or still can.
type failedUploads struct {
	mutex  sync.Mutex
	lastID uint64
	byPath map[string][]uint64
	// finishedIDs maps the ID of each PUT that has failed to nil, or to the last successfulUpload after it.
	finishedIDs sync.Map
}

type successfulUpload struct {
	remoteAddress string
	time          time.Time
}

func (f *failedUploads) addUpload(name string) (id uint64, remove func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byPath == nil {
		f.byPath = map[string][]uint64{}
	}
	f.lastID++
	id = f.lastID
	f.byPath[name] = append(f.byPath[name], id)
	return id, func() { f.removeUpload(name, id) }
}

func (f *failedUploads) removeUpload(name string, id uint64) {
	f.removeFirstMatch(name, func(other uint64) bool { return other == id })
	f.finishedIDs.Delete(id)
}

// recordSuccess notes an upload that follows the finished failures of name.
func (f *failedUploads) recordSuccess(name, remoteAddress string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range f.byPath[name] {
		if _, isFinished := f.finishedIDs.Load(id); isFinished {
			f.finishedIDs.Store(id, successfulUpload{remoteAddress, time.Now()})
		}
	}
}

func (f *failedUploads) removeFirstMatch(name string, matches func(id uint64) bool) (isRemoved bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.IndexFunc(f.byPath[name], matches)
	if index < 0 {
		return false
	}
	if f.byPath[name] = slices.Delete(f.byPath[name], index, index+1); len(f.byPath[name]) == 0 {
		delete(f.byPath, name)
	}
	return true
}

// trackRcloneUpload records the upload before it runs put, because the DELETE after a disconnect can arrive before put returns.
func (e *exchange) trackRcloneUpload(put func() error) error {
	if !e.isFromRclone() {
		return put()
	}
	id, remove := e.failedUploads.addUpload(e.path)
	describeBody := e.hashBody()
	err := put()
	if err == nil && e.ctx.Err() == nil {
		e.recordUpload(describeBody())
		remove()
		e.failedUploads.recordSuccess(e.path, e.request.RemoteAddr)
	} else {
		e.failedUploads.finishedIDs.Store(id, nil)
		time.AfterFunc(failedUploadLifetime, remove)
	}
	return err
}

// canBeCleanupOf is false only on the connection of a later successful upload, because any other can be that of a
// suspended process. verificationTimeout covers concurrent uploads of one process.
func (e *exchange) canBeCleanupOf(uploadID uint64) bool {
	value, _ := e.failedUploads.finishedIDs.Load(uploadID)
	success, isFound := value.(successfulUpload)
	return !isFound || success.remoteAddress != e.request.RemoteAddr || time.Since(success.time) < verificationTimeout
}

// checkRcloneCleanup refuses one DELETE for each failed upload, and the copies that rclone has sent of it after
// timeouts. rclone does not retry the status.
func (e *exchange) checkRcloneCleanup() error {
	if !e.isFromRclone() {
		return nil
	}
	name := cleanPath(e.request.URL.Path) // The upload is on record under this path, and e.path is resolved by now.
	if refusalTime, isFound := e.refusalTimes.Peek(name); !isFound || time.Since(refusalTime) >= verificationTimeout {
		if !e.failedUploads.removeFirstMatch(name, e.canBeCleanupOf) {
			return nil
		}
		e.refusalTimes.Add(name, time.Now())
	}
	return newStatusError(http.StatusConflict, "the failed upload of %q has left no partial file; repeat the DELETE in %v to remove the complete one", name, verificationTimeout)
}
