// Package blindfs is the Go SDK of blindfs, a distributed file system whose servers never see
// plaintext, keys or true file lengths. Its calls follow package os.
//
//	client, err := blindfs.Connect(ctx, "client.toml")
//	volume, err := client.Volume(ctx, "default")
//	log, err := volume.OpenFile(ctx, "/audit.log", os.O_WRONLY|os.O_CREATE, 0o644)
//	offset, err := log.Append(record)
//
// # Consistency
//
// Each read, write, append and truncate is atomic and linearizable across all clients. A mutation is
// durable when it returns, so there is nothing to flush or sync. To read one version of a file with
// several calls, use [File.Pin]. To replace a file as a whole, use [Volume.Put]. To exclude other
// clients and mounts across several calls, use [File.Lock]. As in package os, a read by path resolves the
// path first, so it can see a write that follows a concurrent rename of the file.
//
// # Errors
//
// Errors of calls on a path or a file are of type [*fs.PathError], or [*os.LinkError]. Test them with
// [errors.Is] against the errors of this package, of io/fs and of context. [os.IsNotExist] and
// [os.IsExist] work for paths too. Calls retry through server failures
// until the context ends or the configured timeout passes. A write, append, truncate or
// change of a directory entry that fails has had no effect, unless the error is [ErrOutcomeUnknown].
//
// # Paths and permissions
//
// Paths are separated by slashes and start at the root of the volume, with or without a leading
// slash. So do absolute symbolic link targets. A name has at most 255 bytes.
//
// Access is granted per volume, by its keys. Modes and owners are stored for mounts to enforce. The
// SDK neither checks them nor applies the umask.
//
// All types are safe for concurrent use.
package blindfs
