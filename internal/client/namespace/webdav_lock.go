package namespace

import "strings"

// WebDAVLockPrefix starts the names of the root's extended attributes that hold WebDAV locks.
const WebDAVLockPrefix = "webdav.lock."

// IsWebDAVLock reports whether an extended attribute holds a WebDAV lock. Those are not data, so a restore leaves them alone.
func IsWebDAVLock(name string, _ []byte) bool { return strings.HasPrefix(name, WebDAVLockPrefix) }
