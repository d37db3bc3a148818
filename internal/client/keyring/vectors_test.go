package keyring

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// TestVectors checks the keyring vectors of docs/format.md. If it fails, stored volumes no longer open.
func TestVectors(t *testing.T) {
	var suite struct {
		Identity    string
		RootKey     string `json:"root_key"`
		VolumeName  string `json:"volume_name"`
		VolumeID    uint64 `json:"volume_id,string"`
		FirstRecord []byte `json:"first_record"`
		Grant       []byte
		NameHash    []byte `json:"name_hash"`
		SealedName  []byte `json:"sealed_name"`
		Vectors     []struct {
			Name, Error  string
			SecondRecord []byte `json:"second_record"`
		}
	}
	text, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &suite))
	require.NotEmpty(t, suite.Vectors)
	identity, err := ParseIdentity([]byte(suite.Identity))
	require.NoError(t, err)
	root, err := ParseVerifyingKey(suite.RootKey)
	require.NoError(t, err)

	codes := map[string]errcode.Code{"corrupt": errcode.Corrupt, "unsupported": errcode.UnsupportedVersion}
	for _, vector := range suite.Vectors {
		volume := &wire.Volume{Id: suite.VolumeID, Name: suite.VolumeName, BlockSize: 4096, KeyEpoch: 2, Grant: suite.Grant, Keyring: [][]byte{suite.FirstRecord, vector.SecondRecord}}
		opened, err := Open(suite.VolumeName, volume, identity, Trust{Root: root})
		require.Equal(t, codes[vector.Error], errcode.GetCode(err), vector.Name)
		if err == nil {
			keys := opened.Keys()
			name, err := keys.File(format.RootID).OpenName(suite.SealedName, format.RootID)
			require.NoError(t, err)
			require.Equal(t, "report.txt", name)
			require.Equal(t, suite.NameHash, keys.File(format.RootID).HashName(name, 1))
		}
	}
}
