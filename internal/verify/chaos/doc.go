// Package chaos checks the promises in docs/reliability.md on real processes.
//
// RunLoad makes recorded calls, and Check judges the records against the cluster. Both work with any
// cluster, on any number of machines. Run adds a local cluster, one process per client, mounts and
// WebDAV and SMB servers with clients of their own, and faults.
//
// Run injects only faults that the system promises to survive: at any time at most one storage server
// and a minority of the metadata servers are down or stale, except that all servers are killed together
// once. So every call of a client that was not itself paused or killed must succeed, or get a
// documented refusal and change nothing.
package chaos
