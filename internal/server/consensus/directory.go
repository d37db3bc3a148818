package consensus

import (
	"errors"
	"io"
	"os"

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
	for _, name := range []string{membershipFileName, logDirectoryName} {
		if _, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
			return errcode.New(errcode.Exists, "directory %s already belongs to a metadata server", directory)
		}
	}
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return err
	}
	return writeMembershipFile(fs, directory, listNames(members), nil)
}

// readMembershipFile returns nil if directory is not initialized.
func readMembershipFile(fs vfs.FS, directory string) (*wire.MembershipFile, error) {
	path := fs.PathJoin(directory, membershipFileName)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, 16<<20))
	if err != nil {
		return nil, err
	}
	contents := &wire.MembershipFile{}
	if err := contents.UnmarshalVTUnsafe(data); err != nil || contents.FormatVersion == 0 {
		return nil, errcode.New(errcode.Corrupt, "%s is not a membership file", path)
	}
	if contents.FormatVersion != formatVersion {
		return nil, errcode.New(errcode.UnsupportedVersion, "%s has format version %d, expected %d", path, contents.FormatVersion, formatVersion)
	}
	return contents, nil
}

func writeMembershipFile(fs vfs.FS, directory string, names []string, stored *wire.Topology) error {
	contents := &wire.MembershipFile{FormatVersion: formatVersion, Names: names, Topology: stored}
	return disk.WriteFile(fs, directory, membershipFileName, wire.MustMarshal(contents))
}
