package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// FuzzReadMembershipFile checks that a damaged file is never taken for an absent one.
func FuzzReadMembershipFile(f *testing.F) {
	f.Add(wire.MustMarshal(&wire.MembershipFile{FormatVersion: formatVersion, Names: []string{"meta1"}}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		require.NoError(t, disk.WriteFile(fs, "/", membershipFileName, data))
		if contents, _, err := readMembershipFile(fs, "/"); err == nil {
			require.EqualValues(t, formatVersion, contents.GetFormatVersion())
		} else {
			require.Contains(t, []errcode.Code{errcode.Corrupt, errcode.UnsupportedVersion}, errcode.GetCode(err))
		}
	})
}
