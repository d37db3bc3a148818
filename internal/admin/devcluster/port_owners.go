package devcluster

// No socket holds the ports of a node that is down. So the user's cache directory has a symbolic link for each
// port of sharedHost, to the directory of the last cluster that used it. A link counts only while that directory's
// cluster.json lists the port, and therefore needs no removal.

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// getOwnerLinkPath returns "" if address is not on sharedHost, or if the user has no cache directory.
func getOwnerLinkPath(address string) string {
	port, isShared := strings.CutPrefix(address, sharedHost+":")
	cacheDirectory, err := os.UserCacheDir()
	if !isShared || err != nil {
		return ""
	}
	return filepath.Join(cacheDirectory, "blindfs", "dev-ports", filepath.Base(port))
}

// recordPorts makes c the owner of its nodes' ports. It ignores errors, because a cluster runs without the links.
func (c *Cluster) recordPorts() {
	for _, node := range c.Nodes() {
		for _, address := range []string{node.Address, node.ProfileAddress} {
			path := getOwnerLinkPath(address)
			if owner, _ := os.Readlink(path); path != "" && owner != c.options.Directory {
				_ = os.MkdirAll(filepath.Dir(path), 0o700)
				_ = os.Remove(path)
				_ = os.Symlink(c.options.Directory, path)
			}
		}
	}
}

// hasOwner reports whether an existing cluster, running or not, has recorded address.
func hasOwner(address string) bool {
	directory, err := os.Readlink(getOwnerLinkPath(address))
	if err != nil {
		return false
	}
	owner, err := Open(Options{Directory: directory})
	return err == nil && slices.ContainsFunc(owner.nodes, func(node Node) bool { return node.Address == address || node.ProfileAddress == address })
}
