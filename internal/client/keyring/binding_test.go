package keyring

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestVolumesWithoutCreationTimeCannotReplaceEachOther(t *testing.T) {
	trust := Trust{Root: VerifyingKey{1}, HeadDirectory: t.TempDir()}
	require.NoError(t, trust.bindName(volumeName, binding{volume: 1}))
	require.NoError(t, trust.bindName(volumeName, binding{volume: 1}))
	require.ErrorContains(t, trust.bindName(volumeName, binding{volume: 2}), trust.getBindingPath(volumeName))
	require.NoError(t, trust.bindName(volumeName, binding{volume: 1<<64 - 1, creationTime: 1}))
	require.ErrorIs(t, trust.bindName(volumeName, binding{volume: 1}), errcode.Corrupt)

	trust.Root = VerifyingKey{2}
	require.NoError(t, trust.bindName(volumeName, binding{volume: 2}), "another organization has its own names")
}

func TestCreatorWithSlowClockSupersedesKnownVolume(t *testing.T) {
	o := newTestOrganization(t)
	o.trust.HeadDirectory = t.TempDir()
	require.NoError(t, o.trust.bindName(volumeName, binding{1, time.Now().Add(time.Hour).UnixNano()}))
	_, err := Open(volumeName, o.createVolume(t).fetch(o.administrator), o.administrator, o.trust)
	require.NoError(t, err)
}

func FuzzLoadBinding(f *testing.F) {
	f.Add([]byte("1 00000000000000ab 5\n"))
	f.Add([]byte("1 0 5\n"))
	f.Add([]byte("2 another layout\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		trust := Trust{HeadDirectory: t.TempDir()}
		require.NoError(t, os.WriteFile(trust.getBindingPath(volumeName), text, 0o600))
		stored, err := trust.loadBinding(volumeName)
		require.Equal(t, err == nil, stored.volume != 0, "an existing file must never count as absent")
	})
}
