package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyringOfAnotherRootKeyNamesTheRemedy(t *testing.T) {
	creator, _, creatorTrust, err := NewOrganization()
	require.NoError(t, err)
	volume, err := Create("legal", creator, creatorTrust)
	require.NoError(t, err)
	identity, _, trust, err := NewOrganization()
	require.NoError(t, err)
	_, err = Open("legal", volume, identity, trust)
	require.ErrorContains(t, err, creatorTrust.Root.String())
	require.ErrorContains(t, err, "blindfs recover")
	require.NotContains(t, err.Error(), "corrupt")
}
