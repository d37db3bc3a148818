package smb_test

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/verify/simnet"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// runSetInfoRaces calls change between each two requests that alice sends for call in turn, and then check. The file starts with
// 100 bytes, the mode 0644 and no attributes.
func (f renameFixture) runSetInfoRaces(call func(*smbclient.File) error, change func() error, check func(fs.FileInfo)) {
	f.cluster.Net.SetHostFaults("alice", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
	for delay, isFinished := oneWayDelay/2, false; !isFinished; delay += oneWayDelay {
		require.NoError(f, errors.Join(f.other.Remove(f.Context(), "/inbox/brief"), f.other.WriteFile(f.Context(), "/inbox/brief", make([]byte, 100), 0o644)))
		require.NoError(f, f.setAttributes(winfs.Normal))
		file, result := f.alice.openFile(`inbox\brief`, readWrite|winfs.WriteAttributes, winfs.ShareAll), make(chan error, 1)
		go func() { result <- call(file) }()
		time.Sleep(delay)
		isFinished = len(result) > 0
		require.NoError(f, errors.Join(change(), <-result, file.Close()))
		info, err := f.other.Stat(f.Context(), "/inbox/brief")
		require.NoError(f, err)
		check(info)
	}
}

func (f renameFixture) setAttributes(attributes winfs.Attributes) error {
	file := f.bob.openFile(`inbox\brief`, winfs.WriteAttributes, winfs.ShareAll)
	return errors.Join(file.SetInfo(message.ClassBasic, message.BasicInformation{FileAttributes: uint32(attributes)}), file.Close())
}

func TestAllocationSizeDoesNotExtendTruncatedFile(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		f.runSetInfoRaces(
			func(file *smbclient.File) error { return file.SetInfo(message.ClassAllocation, int64(50)) },
			func() error { return f.other.WriteFile(f.Context(), "/inbox/brief", nil, 0) },
			func(info fs.FileInfo) { require.Zero(f, info.Size()) },
		)
	})
}

func TestReadOnlyAttributeKeepsConcurrentChmod(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		f.runSetInfoRaces(
			func(file *smbclient.File) error {
				return file.SetInfo(message.ClassBasic, message.BasicInformation{FileAttributes: uint32(winfs.ReadOnly)})
			},
			func() error { return f.other.Chmod(f.Context(), "/inbox/brief", 0o600) },
			func(info fs.FileInfo) { require.Contains(f, []fs.FileMode{0o400, 0o600}, info.Mode()) },
		)
	})
}

func TestWriteKeepsConcurrentHiddenAttribute(t *testing.T) {
	runRenameTest(t, func(f renameFixture) {
		f.runSetInfoRaces(
			func(file *smbclient.File) error { return file.Write(0, []byte("text")) },
			func() error { return f.setAttributes(winfs.Hidden) },
			func(info fs.FileInfo) {
				_, stored := vfs.GetWindowsAttributes(info)
				require.NotZero(f, winfs.Attributes(stored)&winfs.Hidden)
			},
		)
	})
}
