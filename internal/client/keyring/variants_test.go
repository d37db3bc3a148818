package keyring

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestIdentityWithEditedLineEnds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	identity, err := GenerateIdentity()
	require.NoError(t, err)
	protected, err := identity.MarshalProtected("passphrase")
	require.NoError(t, err)
	for _, text := range [][]byte{identity.Marshal(), protected} {
		edited := bytes.ReplaceAll(text, []byte("\n"), []byte(" \t\r"))
		actual, err := UnlockIdentity(edited, func() (string, error) { return "passphrase", nil })
		require.NoError(t, err)
		require.Equal(t, identity.Fingerprint(), actual.Fingerprint())
	}
}
