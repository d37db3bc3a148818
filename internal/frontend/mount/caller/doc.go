// Package caller reads from /proc what FUSE omits about the thread of a request: its system call, that call's
// buffers and flags, and the thread's signals and credentials. It knows nothing of the volume, and keeps no state
// between requests. A thread ID of 0 is outside this process's PID namespace, and so is never visible.
package caller
