package consensus

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
)

const (
	membershipFileName = "members"
	// formatVersion covers the membership file, the log's records and the entries' data.
	formatVersion = 1
)

// Initialize prepares directory for a member of a new cluster. It must not be called for a server
// that replaces a lost one: that server would claim that nothing had ever been stored on it.
func Initialize(fs vfs.FS, directory string, members []Member, replicaCount int) error {
	members, err := sortMembers(members, replicaCount)
	if err != nil {
		return err
	}
	for _, name := range []string{membershipFileName, identityFileName, logDirectoryName} {
		if _, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
			return errcode.New(errcode.Exists, "directory %s already belongs to a metadata server", directory)
		}
	}
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return err
	}
	return writeMembershipFile(fs, directory, listNames(members), nil)
}

// readMembershipFile returns nil if directory is not initialized. The file of an older release has no checksum.
func readMembershipFile(fs vfs.FS, directory string) (contents *wire.MembershipFile, hasChecksum bool, err error) {
	contents, path := &wire.MembershipFile{}, fs.PathJoin(directory, membershipFileName)
	exists, hasChecksum, err := readChecksummedFile(fs, directory, membershipFileName, contents)
	if err != nil || !exists {
		return nil, false, err
	}
	if contents.FormatVersion == 0 {
		return nil, false, newDamagedFileError(path)
	}
	if contents.FormatVersion != formatVersion {
		return nil, false, errcode.New(errcode.UnsupportedVersion, "%s has format version %d, expected %d", path, contents.FormatVersion, formatVersion)
	}
	return contents, hasChecksum, nil
}

func writeMembershipFile(fs vfs.FS, directory string, names []string, stored *wire.Topology) error {
	contents := &wire.MembershipFile{FormatVersion: formatVersion, Names: names, Topology: stored}
	return writeChecksummedFile(fs, directory, membershipFileName, contents)
}
