package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// headFormat is the content of a head file: format version, record count and hash of the last record.
const headFormat = "%d %d %x\n"

func getHeadPath(directory string, volume uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x.head", volume))
}

// StoreInvitedHead stores the inviter's head of the volume in directory, unless it has one. A server
// then cannot show the new member a keyring from before the invitation.
func StoreInvitedHead(directory string, invitation *wire.InvitationSecret) error {
	path := getHeadPath(directory, invitation.VolumeId)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, fmt.Appendf(nil, headFormat, format.Version, invitation.HeadEpoch, invitation.HeadHash), 0o600)
}

// advanceHead checks that the verified chain of volume contains the head stored in directory, and
// stores its last record as the new head. Processes may share directory.
func advanceHead(directory string, volume *wire.Volume) error {
	path := getHeadPath(directory, volume.Id)
	if isCurrent, err := checkHead(path, volume); err != nil || isCurrent {
		return err
	}

	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	defer lock.Close()
	if isCurrent, err := checkHead(path, volume); err != nil || isCurrent {
		return err
	}
	count := len(volume.Keyring)
	head := fmt.Appendf(nil, headFormat, format.Version, count, chain.Hash(volume.Keyring[count-1]))
	if err := atomicfile.Write(path, head, 0o600); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	return nil
}

// checkHead fails unless the chain of volume contains the head at path. It reports whether that head
// is the last record of the chain.
func checkHead(path string, volume *wire.Volume) (isCurrent bool, err error) {
	head, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("read keyring head: %w", err)
	}
	var version, count int
	var hash []byte
	switch _, err := fmt.Sscanf(string(head), headFormat, &version, &count, &hash); {
	case version > format.Version:
		return false, errcode.New(errcode.UnsupportedVersion, "keyring head %s has version %d, expected %d", path, version, format.Version)
	case err != nil || version != format.Version || count < 1:
		return false, errcode.New(errcode.Corrupt, "keyring head %s is malformed, expected version %d, a record count and a hash", path, format.Version)
	case count > len(volume.Keyring):
		return false, errcode.New(errcode.Corrupt, "keyring was rolled back: server returned %d records, %s has %d", len(volume.Keyring), path, count)
	case !bytes.Equal(hash, chain.Hash(volume.Keyring[count-1])):
		return false, errcode.New(errcode.Corrupt, "keyring was forked: record %d differs from the one in %s", count, path)
	}
	return count == len(volume.Keyring), nil
}
