package seal

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// TestVectors checks the vectors of docs/format.md, which were sealed with libsodium.
func TestVectors(t *testing.T) {
	var suite struct {
		Volume, File, Child hexBytes
		WriteID             hexBytes               `json:"write_id"`
		EpochKeys           [2]hexBytes            `json:"epoch_keys"`
		NameHashes          map[string][2]hexBytes `json:"name_hashes"`
		FoldedNameHashes    map[string][2]hexBytes `json:"folded_name_hashes"`
		Vectors             []struct {
			Name, Kind, Expected, Error string
			Number                      uint64
			Sealed                      hexBytes
		}
	}
	text, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &suite))
	require.NotEmpty(t, suite.Vectors)
	volume := format.VolumeID(binary.BigEndian.Uint64(suite.Volume))
	keys := NewKeys(volume, Key(suite.EpochKeys[0]), Key(suite.EpochKeys[1])).File(format.FileID(suite.File))

	for name, expected := range suite.NameHashes {
		require.Equal(t, expected, [2]hexBytes{keys.HashName(name, 1), keys.HashName(name, 2)})
	}
	require.NotEmpty(t, suite.FoldedNameHashes)
	for name, expected := range suite.FoldedNameHashes {
		folding := keys.keys.WithNameFolding(naming.Unicode15).File(keys.file)
		require.Equal(t, expected, [2]hexBytes{folding.HashName(name, 1), folding.HashName(name, 2)})
	}
	for _, vector := range suite.Vectors {
		t.Run(vector.Name, func(t *testing.T) {
			var actual string
			var err error
			switch vector.Kind {
			case "block":
				block := make([]byte, format.BlockSize)
				err = keys.OpenBlock(block, vector.Sealed, vector.Number, format.WriteID(suite.WriteID))
				actual = string(bytes.TrimRight(block, "\x00"))
			case "length":
				var length int64
				length, err = keys.OpenLength(vector.Sealed, vector.Number, format.WriteID(suite.WriteID))
				actual = strconv.FormatInt(length, 10)
			case "name":
				actual, err = keys.OpenName(vector.Sealed, format.FileID(suite.Child))
			case "result":
				var plaintext []byte
				plaintext, err = keys.OpenMessage(PurposeResult, vector.Sealed, suite.WriteID)
				actual = string(plaintext)
			default:
				t.Fatalf("unknown kind %q", vector.Kind)
			}
			expectedCode := map[string]errcode.Code{"corrupt": errcode.Corrupt, "stale": errcode.StaleKeyEpoch}[vector.Error]
			require.Equal(t, expectedCode, errcode.GetCode(err))
			if err == nil {
				require.Equal(t, vector.Expected, actual)
			}
		})
	}
}
