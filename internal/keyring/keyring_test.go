package keyring

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/seal"
	"github.com/blindfs/blindfs/internal/wire"
)

const volumeName = "matter-17"

type organization struct {
	administrator, recovery *Identity
	trust                   Trust
}

func newTestOrganization(t testing.TB) organization {
	administrator, recovery, trust, err := NewOrganization()
	require.NoError(t, err)
	return organization{administrator, recovery, trust}
}

// createVersions returns a new volume as of each of its epochs.
func (o organization) createVersions(t testing.TB, epochCount int) []*wire.Volume {
	volume, err := Create(volumeName, o.administrator, o.trust)
	require.NoError(t, err)
	versions := []*wire.Volume{volume}
	for len(versions) < epochCount {
		volume, err = Rotate(volume, o.administrator, o.trust)
		require.NoError(t, err)
		versions = append(versions, volume)
	}
	return versions
}

// editLastRecord returns a copy of volume whose last record is edited and then signed by signer. A
// nil signer keeps the old signature.
func editLastRecord(t *testing.T, volume *wire.Volume, signer *Identity, edit func(*wire.KeyringRecord)) *wire.Volume {
	volume = proto.CloneOf(volume)
	last := &volume.Keyring[len(volume.Keyring)-1]
	bodySize := len(*last) - ed25519.SignatureSize
	record := new(wire.KeyringRecord)
	require.NoError(t, proto.Unmarshal((*last)[:bodySize], record))
	edit(record)
	var err error
	if signer != nil {
		*last, err = signRecord(record, signer)
	} else {
		signature := (*last)[bodySize:]
		*last, err = record.MarshalVT()
		*last = append(*last, signature...)
	}
	require.NoError(t, err)
	return volume
}

func TestNewestKeyOpensEveryEpoch(t *testing.T) {
	o := newTestOrganization(t)
	versions := o.createVersions(t, 3)
	file := format.NewFileID()
	for _, identity := range []*Identity{o.administrator, o.recovery} {
		newest, err := Open(volumeName, versions[2], identity, Trust{Root: o.trust.Root})
		require.NoError(t, err)
		for index, volume := range versions {
			keys, err := Open(volumeName, volume, o.administrator, o.trust)
			require.NoError(t, err)
			require.EqualValues(t, index+1, keys.Epoch())
			name, err := newest.File(file).OpenName(keys.File(file).SealName("name", file), file)
			require.NoError(t, err)
			require.Equal(t, "name", name)
			require.Equal(t, keys.File(file).HashName("name"), newest.File(file).HashName("name"))
		}
	}
}

// Anyone can encrypt to the administrator's recipient, so a key that decrypts proves nothing.
func TestTrapServerSuppliedKey(t *testing.T) {
	o, server := newTestOrganization(t), newTestOrganization(t)
	volume := o.createVersions(t, 1)[0]
	serverKey := seal.NewKey()
	grant, err := wrapKey(serverKey, o.administrator.Recipient())
	require.NoError(t, err)
	replaceGrant := func(record *wire.KeyringRecord) { record.Grants[0] = grant }
	replaceKey := func(record *wire.KeyringRecord) {
		record.Grants[0], record.KeyCommitment = grant, computeCommitment(serverKey)
	}

	forged := editLastRecord(t, volume, server.administrator, replaceKey)
	_, err = Open(volumeName, forged, o.administrator, server.trust)
	require.NoError(t, err, "the forged keyring is valid under the server's own root key")
	_, err = Open(volumeName, forged, o.administrator, o.trust)
	require.ErrorContains(t, err, "not signed by the configured root key")
	_, err = Open(volumeName, forged, o.administrator, Trust{})
	require.ErrorContains(t, err, "no root key is configured")

	_, err = Open(volumeName, editLastRecord(t, volume, nil, replaceKey), o.administrator, o.trust)
	require.ErrorContains(t, err, "not signed by the configured root key")
	_, err = Open(volumeName, editLastRecord(t, volume, o.administrator, replaceGrant), o.administrator, o.trust)
	require.ErrorContains(t, err, "does not match its commitment")
}

func TestOpenRefusesAlteredVolume(t *testing.T) {
	o := newTestOrganization(t)
	versions := o.createVersions(t, 3)
	fork, err := Rotate(versions[0], o.administrator, o.trust)
	require.NoError(t, err)
	for name, edit := range map[string]func(*wire.Volume){
		"ID":              func(v *wire.Volume) { v.Id++ },
		"name":            func(v *wire.Volume) { v.Name = "other" },
		"block size":      func(v *wire.Volume) { v.BlockSize *= 2 },
		"epoch":           func(v *wire.Volume) { v.KeyEpoch-- },
		"no records":      func(v *wire.Volume) { v.Keyring, v.KeyEpoch = nil, 0 },
		"first removed":   func(v *wire.Volume) { v.Keyring, v.KeyEpoch = v.Keyring[1:], 2 },
		"reordered":       func(v *wire.Volume) { slices.Reverse(v.Keyring) },
		"record replaced": func(v *wire.Volume) { v.Keyring[1] = fork.Keyring[1] },
	} {
		volume := proto.CloneOf(versions[2])
		edit(volume)
		_, err := Open(volumeName, volume, o.administrator, o.trust)
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}

	_, err = Open("other", versions[2], o.administrator, o.trust)
	require.ErrorIs(t, err, errcode.Corrupt, "a valid volume was returned for another name")
	newer := editLastRecord(t, versions[2], o.administrator, func(record *wire.KeyringRecord) { record.Version++ })
	_, err = Open(volumeName, newer, o.administrator, o.trust)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}

func TestCredentialsAreRequired(t *testing.T) {
	o, other := newTestOrganization(t), newTestOrganization(t)
	volume := o.createVersions(t, 1)[0]
	_, err := Open(volumeName, volume, other.administrator, o.trust)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = Rotate(volume, o.recovery, o.trust)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = Create(volumeName, o.administrator, Trust{Root: o.trust.Root})
	require.ErrorContains(t, err, "no recovery recipient")
	_, err = Open(volumeName, volume, nil, o.trust)
	require.ErrorContains(t, err, "no identity")
}

func TestStoredHeadRefusesRollbackAndFork(t *testing.T) {
	o := newTestOrganization(t)
	versions := o.createVersions(t, 3)
	fork, err := Rotate(versions[1], o.administrator, o.trust)
	require.NoError(t, err)
	trust := Trust{Root: o.trust.Root, HeadDirectory: filepath.Join(t.TempDir(), "heads")}

	_, err = Open(volumeName, versions[0], o.administrator, trust)
	require.NoError(t, err)
	var clients errgroup.Group
	for range 16 {
		clients.Go(func() error {
			_, _ = Open(volumeName, versions[1], o.administrator, trust) // must not lower the head
			_, err := Open(volumeName, versions[2], o.administrator, trust)
			return err
		})
	}
	require.NoError(t, clients.Wait())

	_, err = Open(volumeName, versions[1], o.administrator, trust)
	require.ErrorContains(t, err, "rolled back")
	_, err = Open(volumeName, fork, o.administrator, trust)
	require.ErrorContains(t, err, "forked")

	heads, err := filepath.Glob(filepath.Join(trust.HeadDirectory, "*.head"))
	require.NoError(t, err)
	require.Len(t, heads, 1)
	require.NoError(t, os.WriteFile(heads[0], nil, 0o600))
	_, err = Open(volumeName, versions[2], o.administrator, trust)
	require.ErrorContains(t, err, "malformed")
}

func TestIdentityIsAnAgeFile(t *testing.T) {
	identity := newTestOrganization(t).administrator
	identities, err := age.ParseIdentities(bytes.NewReader(identity.Marshal()))
	require.NoError(t, err)
	require.Equal(t, identity.Recipient().String(), identities[0].(*age.HybridIdentity).Recipient().String())

	parsed, err := ParseIdentity(identity.Marshal())
	require.NoError(t, err)
	require.Equal(t, identity.VerifyingKey(), parsed.VerifyingKey())

	classical, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	secret := identity.decryptionKey.String()
	for text, expected := range map[string]string{
		"# comment\n":          "has no key",
		classical.String():     "not a post-quantum age key",
		secret + "\n" + secret: "several keys",
		secret[:len(secret)-1]: "checksum",
	} {
		_, err := ParseIdentity([]byte(text))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), secret[20:40])
	}
}

func FuzzParseKeys(f *testing.F) {
	identity := newTestOrganization(f).administrator
	f.Add(identity.Marshal())
	f.Add([]byte(identity.Recipient().String()))
	f.Add([]byte(identity.VerifyingKey().String()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := ParseIdentity(text); err == nil {
			require.Contains(t, string(text), parsed.decryptionKey.String())
		}
		if parsed, err := ParseRecipient(text); err == nil {
			require.Contains(t, string(text), parsed.String())
		}
		if parsed, err := ParseVerifyingKey(string(text)); err == nil {
			require.Equal(t, string(bytes.ToLower(text)), parsed.String())
		}
	})
}

func FuzzOpen(f *testing.F) {
	o := newTestOrganization(f)
	volume := o.createVersions(f, 1)[0]
	f.Add(volume.Keyring[0])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, record []byte) {
		altered := proto.CloneOf(volume)
		altered.Keyring[0] = record
		_, err := Open(volumeName, altered, o.administrator, o.trust)
		require.Equal(t, bytes.Equal(record, volume.Keyring[0]), err == nil)
	})
}

func FuzzCheckHead(f *testing.F) {
	volume := newTestOrganization(f).createVersions(f, 2)[1]
	f.Add([]byte("1 2 abcd\n"))
	f.Add([]byte("1 -1 abcd\n"))
	f.Fuzz(func(t *testing.T, head []byte) {
		path := filepath.Join(t.TempDir(), "head")
		require.NoError(t, os.WriteFile(path, head, 0o600))
		_, err := checkHead(path, volume)
		require.ErrorIs(t, err, errcode.Corrupt)
	})
}

func BenchmarkOpen(b *testing.B) {
	o := newTestOrganization(b)
	volume := o.createVersions(b, 1)[0]
	o.trust.HeadDirectory = b.TempDir()
	for b.Loop() {
		_, err := Open(volumeName, volume, o.administrator, o.trust)
		require.NoError(b, err)
	}
}
