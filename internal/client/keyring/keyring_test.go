package keyring

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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

// testVolume plays the servers' part: it holds a volume's record and members.
type testVolume struct {
	testing.TB
	organization
	record  *wire.Volume
	members map[VerifyingKey]*wire.Member
}

func (o organization) createVolume(t testing.TB) *testVolume {
	record, err := Create(volumeName, o.administrator, o.trust)
	require.NoError(t, err)
	members := map[VerifyingKey]*wire.Member{o.administrator.VerifyingKey(): record.Members[0], o.trust.Root: record.Members[1]}
	record.Members = nil
	return &testVolume{t, o, record, members}
}

func (v *testVolume) clone() *testVolume {
	return &testVolume{v.TB, v.organization, proto.CloneOf(v.record), maps.Clone(v.members)}
}

// fetch returns the reply to identity's GetVolume.
func (v *testVolume) fetch(identity *Identity) *wire.Volume {
	record := proto.CloneOf(v.record)
	record.Grant = v.members[identity.VerifyingKey()].GetGrant()
	return record
}

func (v *testVolume) open(identity *Identity) *Keyring {
	opened, err := Open(volumeName, v.fetch(identity), identity, Trust{Root: v.trust.Root})
	require.NoError(v, err)
	return opened
}

func (v *testVolume) listMembers() (members []*wire.Member) {
	for _, key := range slices.SortedFunc(maps.Keys(v.members), func(a, b VerifyingKey) int { return bytes.Compare(a[:], b[:]) }) {
		members = append(members, v.members[key])
	}
	return members
}

func (v *testVolume) approve(administrator *Identity, name string, role wire.Role) *Identity {
	identity, err := GenerateIdentity()
	require.NoError(v, err)
	member, err := v.open(administrator).Approve(NewDevice(name, role, identity))
	require.NoError(v, err)
	if v.members[identity.VerifyingKey()] = member; role == wire.Role_ADMIN {
		v.record.Delegations = append(v.record.Delegations, member.Approval)
	}
	return identity
}

// rotate starts an epoch without the named member.
func (v *testVolume) rotate(administrator *Identity, revokedName string) *testVolume {
	opened, rotation := v.open(administrator), NewRotation()
	devices, err := opened.VerifyMembers(v.listMembers())
	require.NoError(v, err)
	request, remaining, err := opened.Rotate(rotation, devices, func(d Device) wire.Role {
		if d.MemberName == revokedName {
			return wire.Role_NONE
		}
		return d.Role
	})
	require.NoError(v, err)
	clear(v.members)
	for _, device := range remaining {
		grant, err := rotation.Wrap(device)
		require.NoError(v, err)
		v.members[device.Key] = &wire.Member{Approval: device.approval, Recipient: device.recipient, Grant: grant}
	}
	v.record.Keyring, v.record.KeyEpoch, v.record.Delegations = append(v.record.Keyring, request.Record), v.record.KeyEpoch+1, nil
	return v
}

// createVersions returns a new volume as of each of its epochs.
func (o organization) createVersions(t testing.TB, epochCount int) []*testVolume {
	versions := []*testVolume{o.createVolume(t)}
	for len(versions) < epochCount {
		versions = append(versions, versions[len(versions)-1].clone().rotate(o.administrator, ""))
	}
	return versions
}

// editLastRecord returns a copy of volume whose last record is edited and then signed by signer. A
// nil signer keeps the old signature.
func editLastRecord(t *testing.T, volume *wire.Volume, signer *Identity, edit func(*wire.KeyringRecord)) *wire.Volume {
	volume = proto.CloneOf(volume)
	last := &volume.Keyring[len(volume.Keyring)-1]
	record, err := chain.DecodeRecord(*last)
	require.NoError(t, err)
	edit(record)
	if signer != nil {
		record.Signer = signer.getDeviceKey()
		*last, err = chain.Sign(chain.KindRecord, record, signer.signingKey)
	} else {
		signature := (*last)[len(*last)-ed25519.SignatureSize:]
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
		newest := versions[2].open(identity).Keys()
		for index, volume := range versions {
			keys := volume.open(o.administrator).Keys()
			require.EqualValues(t, index+1, keys.Epoch())
			name, err := newest.File(file).OpenName(keys.File(file).SealName("name", file), file)
			require.NoError(t, err)
			require.Equal(t, "name", name)
			require.Equal(t, keys.File(file).HashName("name", keys.Epoch()), newest.File(file).HashName("name", keys.Epoch()))
		}
	}
}

// Anyone can encrypt to the administrator's recipient, so a key that decrypts proves nothing.
func TestTrapServerSuppliedKey(t *testing.T) {
	o, server := newTestOrganization(t), newTestOrganization(t)
	volume := o.createVolume(t).fetch(o.administrator)
	serverKey := seal.NewKey()
	var err error
	volume.Grant, err = wrapKey(serverKey, o.administrator.Recipient())
	require.NoError(t, err)
	_, err = Open(volumeName, volume, o.administrator, o.trust)
	require.ErrorContains(t, err, "does not match its commitment")

	replaceKey := func(record *wire.KeyringRecord) { record.KeyCommitment = computeCommitment(serverKey) }
	_, err = Open(volumeName, editLastRecord(t, volume, nil, replaceKey), o.administrator, o.trust)
	require.ErrorContains(t, err, "not signed by an administrator")

	forged := editLastRecord(t, volume, server.administrator, func(record *wire.KeyringRecord) {
		replaceKey(record)
		record.Delegations = [][]byte{server.trust.CreatorApproval}
	})
	_, err = Open(volumeName, forged, o.administrator, server.trust)
	require.NoError(t, err, "the forged keyring is valid under the server's own root key")
	_, err = Open(volumeName, forged, o.administrator, o.trust)
	require.ErrorContains(t, err, "not signed by an administrator")
	_, err = Open(volumeName, forged, o.administrator, Trust{})
	require.ErrorContains(t, err, "no root key is configured")
}

func TestAuthorityFollowsTheChain(t *testing.T) {
	o := newTestOrganization(t)
	v := o.createVolume(t)
	alice := v.approve(o.administrator, "alice", wire.Role_ADMIN)
	bob := v.approve(alice, "bob", wire.Role_ADMIN)
	writer := v.approve(bob, "writer", wire.Role_WRITER)
	aliceDelegation := v.record.Delegations[0]
	v.rotate(bob, "alice").rotate(bob, AdministratorName).rotate(o.recovery, "")
	require.EqualValues(t, 4, v.open(writer).Epoch())
	require.ErrorIs(t, v.open(writer).CheckAdministrator(), errcode.PermissionDenied)

	for name, signer := range map[string]*Identity{"revoked": alice, "revoked creator": o.administrator, "writer": writer} {
		_, err := Open(volumeName, editLastRecord(t, v.fetch(writer), signer, func(*wire.KeyringRecord) {}), writer, o.trust)
		require.ErrorContains(t, err, "not signed by an administrator", name)
	}
	for name, delegation := range map[string][]byte{"replayed": aliceDelegation, "creator's": o.trust.CreatorApproval, "writer's": v.members[writer.VerifyingKey()].Approval} {
		volume := v.fetch(writer)
		volume.Delegations = [][]byte{delegation}
		_, err := Open(volumeName, volume, writer, o.trust)
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}
}

func TestVerifyMembersRefusesAlteredList(t *testing.T) {
	o, server := newTestOrganization(t), newTestOrganization(t)
	v := o.createVolume(t)
	revoked, reader := v.approve(o.administrator, "revoked", wire.Role_READER), v.approve(o.administrator, "reader", wire.Role_READER)
	revokedMember := v.members[revoked.VerifyingKey()]
	v.rotate(o.administrator, "revoked")
	forge := func(signer *Identity, volume uint64, epoch uint32) func(*testVolume) {
		signed, err := signApproval(chain.KindApproval, NewDevice("mallory", wire.Role_READER, server.administrator).newApproval(), volume, epoch, signer)
		require.NoError(t, err)
		return func(v *testVolume) { v.members[server.administrator.VerifyingKey()] = &wire.Member{Approval: signed} }
	}
	for name, edit := range map[string]func(*testVolume){
		"revoked member restored": func(v *testVolume) { v.members[revoked.VerifyingKey()] = revokedMember },
		"member hidden":           func(v *testVolume) { delete(v.members, reader.VerifyingKey()) },
		"approved by the server":  forge(server.recovery, v.record.Id, 2),
		"approved by a reader":    forge(reader, v.record.Id, 2),
		"backdated":               forge(server.recovery, v.record.Id, 1),
		"of another volume":       forge(o.administrator, v.record.Id+1, 2),
	} {
		altered := v.clone()
		edit(altered)
		_, err := v.open(o.administrator).VerifyMembers(altered.listMembers())
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}

	members := v.listMembers()
	members[0].Recipient = server.administrator.Recipient().String()
	devices, err := v.open(o.administrator).VerifyMembers(members)
	require.NoError(t, err)
	_, err = NewRotation().Wrap(devices[0])
	require.ErrorIs(t, err, errcode.Corrupt, "a swapped recipient")
}

func TestOpenRefusesAlteredVolume(t *testing.T) {
	o := newTestOrganization(t)
	versions := o.createVersions(t, 3)
	fork, newest := versions[0].rotate(o.administrator, "").record, versions[2].fetch(o.administrator)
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
		volume := proto.CloneOf(newest)
		edit(volume)
		_, err := Open(volumeName, volume, o.administrator, o.trust)
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}

	_, err := Open("other", newest, o.administrator, o.trust)
	require.ErrorIs(t, err, errcode.Corrupt, "a valid volume was returned for another name")
	newer := editLastRecord(t, newest, o.administrator, func(record *wire.KeyringRecord) { record.Version++ })
	_, err = Open(volumeName, newer, o.administrator, o.trust)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}

func TestCredentialsAreRequired(t *testing.T) {
	o, other := newTestOrganization(t), newTestOrganization(t)
	volume := o.createVolume(t).fetch(other.administrator)
	_, err := Open(volumeName, volume, other.administrator, o.trust)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = Create(volumeName, other.administrator, o.trust)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = Create(volumeName, o.administrator, Trust{Root: o.trust.Root, CreatorApproval: o.trust.CreatorApproval})
	require.ErrorContains(t, err, "no recovery recipient")
	_, err = Open(volumeName, volume, nil, o.trust)
	require.ErrorContains(t, err, "no identity")
}

func TestStoredHeadRefusesRollbackAndFork(t *testing.T) {
	o := newTestOrganization(t)
	volumes := o.createVersions(t, 3)
	var versions []*wire.Volume
	for _, volume := range volumes {
		versions = append(versions, volume.fetch(o.administrator))
	}
	fork := volumes[1].rotate(o.administrator, "").fetch(o.administrator)
	trust := Trust{Root: o.trust.Root, HeadDirectory: filepath.Join(t.TempDir(), "heads")}

	_, err := Open(volumeName, versions[0], o.administrator, trust)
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
	require.NoError(t, os.WriteFile(heads[0], []byte("2 another layout\n"), 0o600))
	_, err = Open(volumeName, versions[2], o.administrator, trust)
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
}

// scrypt allocates 1 KiB << work factor before anything is authenticated.
func TestExcessiveWorkFactorIsRefused(t *testing.T) {
	recipient, err := age.NewScryptRecipient("passphrase")
	require.NoError(t, err)
	recipient.SetWorkFactor(1)
	var file bytes.Buffer
	writer, err := age.Encrypt(&file, recipient)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	altered := bytes.Replace(file.Bytes(), []byte(" 1\n"), []byte(" 21\n"), 1)
	_, err = UnlockIdentity(altered, func() (string, error) { return "passphrase", nil })
	require.ErrorContains(t, err, "work factor too large")
}

func TestNewerStatementsAreRefused(t *testing.T) {
	o := newTestOrganization(t)
	text, err := FormatInvitation(&wire.InvitationSecret{Version: format.Version + 1})
	require.NoError(t, err)
	_, err = ParseInvitation([]byte(text))
	require.ErrorIs(t, err, errcode.UnsupportedVersion)

	approval, err := chain.Sign(chain.KindApproval, &wire.Approval{Version: format.Version + 1}, o.administrator.signingKey)
	require.NoError(t, err)
	_, err = o.createVolume(t).open(o.administrator).VerifyMembers([]*wire.Member{{Approval: approval}})
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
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
	f.Add([]byte(Fingerprint{1, 2, 3}.String()))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := ParseFingerprint(string(text)); err == nil {
			reparsed, err := ParseFingerprint(parsed.String())
			require.NoError(t, err)
			require.Equal(t, parsed, reparsed)
		}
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
	volume := o.createVolume(f).fetch(o.administrator)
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
	volume := newTestOrganization(f).createVersions(f, 2)[1].record
	f.Add([]byte("1 2 abcd\n"))
	f.Add([]byte("1 -1 abcd\n"))
	f.Add([]byte("2 2 abcd\n"))
	f.Fuzz(func(t *testing.T, head []byte) {
		path := filepath.Join(t.TempDir(), "head")
		require.NoError(t, os.WriteFile(path, head, 0o600))
		_, err := checkHead(path, volume)
		expected, version := errcode.Corrupt, 0
		if _, _ = fmt.Sscanf(string(head), "%d", &version); version > format.Version {
			expected = errcode.UnsupportedVersion
		}
		require.ErrorIs(t, err, expected)
	})
}

func FuzzParseInvitation(f *testing.F) {
	o := newTestOrganization(f)
	_, secret, err := o.createVolume(f).open(o.administrator).Invite("alice", wire.Role_READER, time.Unix(1<<32, 0))
	require.NoError(f, err)
	text, err := FormatInvitation(secret)
	require.NoError(f, err)
	f.Add([]byte(text))
	f.Add([]byte(invitationPrefix + invitationSuffix))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := ParseInvitation(text); err == nil {
			require.Len(t, parsed.Seed, ed25519.SeedSize)
		} else {
			require.NotContains(t, err.Error(), invitationEncoding.EncodeToString(secret.Seed)[:16])
		}
	})
}

func FuzzVerifyMembers(f *testing.F) {
	o := newTestOrganization(f)
	v := o.createVolume(f)
	opened, members := v.open(o.administrator), v.listMembers()
	f.Add(members[0].Approval)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, approval []byte) {
		_, err := opened.VerifyMembers([]*wire.Member{{Approval: approval}, members[1]})
		require.Equal(t, bytes.Equal(approval, members[0].Approval), err == nil)
	})
}

func BenchmarkOpen(b *testing.B) {
	o := newTestOrganization(b)
	v := o.createVolume(b)
	for _, epochCount := range []uint32{1, 100, 3000} {
		for v.record.KeyEpoch < epochCount {
			v.rotate(o.administrator, "")
		}
		b.Run(fmt.Sprint("epochs=", epochCount), func(b *testing.B) {
			volume, trust := v.fetch(o.administrator), Trust{Root: o.trust.Root, HeadDirectory: b.TempDir()}
			for b.Loop() {
				_, err := Open(volumeName, volume, o.administrator, trust)
				require.NoError(b, err)
			}
		})
	}
}
