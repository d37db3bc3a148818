package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestExtraDrivesAreValidated(t *testing.T) {
	setDrives := func(role string, directories ...string) error {
		config := Config{Role: role, Address: "a:1", DataDirectory: "/a"}
		return config.Override(Config{ExtraDrives: directories})
	}
	require.NoError(t, setDrives(RoleStorage, "/b", "/c"))
	require.ErrorIs(t, setDrives(RoleStorage, "/b", "/a/"), errcode.InvalidArgument)
	require.ErrorIs(t, setDrives(RoleStorage, ""), errcode.InvalidArgument)
	require.ErrorIs(t, setDrives(RoleMeta, "/b"), errcode.InvalidArgument)
}
