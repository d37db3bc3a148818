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
// The line of appendAuthority can follow.
const headFormat = "%d %d %x\n"

func getHeadPath(directory string, volume uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%016x.head", volume))
}

// StoreInvitedHead stores the inviter's head of the volume in directory, unless it has a later one. A
// server then cannot show the new member a keyring from before the invitation.
func StoreInvitedHead(directory string, invitation *wire.InvitationSecret) error {
	if invitation.VolumeId == 0 {
		return nil // It is a person's.
	}
	trust := Trust{Root: VerifyingKey(invitation.RootKey), HeadDirectory: directory}
	if err := trust.bindName(invitation.VolumeName, binding{invitation.VolumeId, invitation.CreationUnixNanoseconds}); err != nil {
		return err
	}
	path := getHeadPath(directory, invitation.VolumeId)
	return advanceFile(path, fmt.Appendf(nil, headFormat, format.Version, invitation.HeadEpoch, invitation.HeadHash), func() (bool, error) {
		count, _, err := loadHead(path)
		return count >= int(invitation.HeadEpoch), err
	})
}

// advanceHead checks that the verified chain contains the stored head or supersedes it, and stores its last record as the new head.
func (k *Keyring) advanceHead(trust Trust) error {
	path, count := getHeadPath(trust.HeadDirectory, k.volume.Id), len(k.volume.Keyring)
	head := k.appendAuthority(fmt.Appendf(nil, headFormat, format.Version, count, chain.Hash(k.volume.Keyring[count-1])))
	isCurrent := false
	err := advanceFile(path, head, func() (_ bool, err error) {
		stored, _ := os.ReadFile(path) // checkHead reports an error.
		if isCurrent, err = checkHead(path, k.volume); errors.Is(err, errcode.Corrupt) && k.supersedesHead(stored, trust.Promotion) {
			return false, nil
		}
		if errors.Is(err, errcode.Corrupt) && k.volume.NeedsReview {
			err = fmt.Errorf("%w; if you know that a standby was promoted, run 'blindfs mirror confirm' first", err)
		}
		// A head that an invitation or an earlier release has written has only its first line.
		return isCurrent && bytes.Count(stored, []byte("\n")) > 1, err
	})
	if isCurrent {
		return nil // The directory may be read-only.
	}
	return err
}

// advanceFile stores content at path, unless check fails or reports that the file is current. Processes
// may share the directory, so check is repeated under a lock.
func advanceFile(path string, content []byte, check func() (isCurrent bool, err error)) error {
	if isCurrent, err := check(); err != nil || isCurrent {
		return err
	}
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	defer lock.Close()
	if isCurrent, err := check(); err != nil || isCurrent {
		return err
	}
	if err := atomicfile.Write(path, content, 0o600); err != nil {
		return fmt.Errorf("store keyring head: %w", err)
	}
	return nil
}

// loadHead returns a count of 0 if path does not exist.
func loadHead(path string) (count int, hash []byte, err error) {
	head, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil, nil
	}
	if err != nil {
		return 0, nil, fmt.Errorf("read keyring head: %w", err)
	}
	var version int
	switch _, err := fmt.Sscanf(string(head), headFormat, &version, &count, &hash); {
	case version > format.Version:
		return 0, nil, errcode.New(errcode.UnsupportedVersion, "keyring head %s has version %d, expected %d", path, version, format.Version)
	case err != nil || version != format.Version || count < 1:
		return 0, nil, errcode.New(errcode.Corrupt, "keyring head %s is malformed, expected version %d, a record count and a hash", path, format.Version)
	}
	return count, hash, nil
}

// checkHead fails unless the chain of volume contains the head at path. It reports whether that head
// is the last record of the chain.
func checkHead(path string, volume *wire.Volume) (isCurrent bool, err error) {
	count, hash, err := loadHead(path)
	switch {
	case count == 0:
		return false, err
	case count > len(volume.Keyring):
		return false, errcode.New(errcode.Corrupt, "keyring was rolled back: server returned %d records, %s has %d", len(volume.Keyring), path, count)
	case !bytes.Equal(hash, chain.Hash(volume.Keyring[count-1])):
		return false, errcode.New(errcode.Corrupt, "keyring was forked: record %d differs from the one in %s", count, path)
	}
	return count == len(volume.Keyring), nil
}
