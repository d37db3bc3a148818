package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestImportedVolumeMustMatchItsKey(t *testing.T) {
	value := wire.MustMarshal(&wire.Volume{Id: 1, Name: "legal"})
	require.True(t, isValidCatalogRecord(&wire.CatalogRecord{Key: encodeVolumeKey("legal"), Value: value}))
	require.False(t, isValidCatalogRecord(&wire.CatalogRecord{Key: encodeVolumeKey("other"), Value: value}))
	require.True(t, isValidCatalogRecord(&wire.CatalogRecord{Key: encodeVolumeKey("other"), IsDeleted: true}))
}
