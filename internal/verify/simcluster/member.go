package simcluster

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Join redeems an invitation with a new identity on a new host, and returns the device's configuration.
func (c *Cluster) Join(host string, invitation *wire.InvitationSecret) (client.Config, error) {
	identity, err := keyring.GenerateIdentity()
	require.NoError(c.t, err)
	invitee := rpc.NewMemberPeer(ed25519.NewKeyFromSeed(invitation.Seed).Public().(ed25519.PublicKey))
	_, err = member.Redeem(context.Background(), c.Net.NewHost(host+"-invitee", invitee), invitation, identity, host)
	key := identity.VerifyingKey()
	return client.Config{
		MetaAddresses:    invitation.MetaAddresses,
		Network:          c.Net.NewHost(host, rpc.NewMemberPeer(key[:])),
		Identity:         identity,
		Trust:            keyring.Trust{Root: keyring.VerifyingKey(invitation.RootKey)},
		CacheBytes:       1 << 20,
		DistantRoundTrip: c.getDistantRoundTrip(),
	}, err
}

// AddMember lets administrator admit a new device to volume, and returns its client and configuration.
// The member, the device and its host are all called name.
func (c *Cluster) AddMember(administrator *client.Client, volume, name string, role wire.Role) (*client.Client, client.Config) {
	invitation, err := administrator.Invite(context.Background(), volume, name, role, time.Hour)
	require.NoError(c.t, err)
	config, err := c.Join(name, invitation)
	require.NoError(c.t, err)
	_, err = administrator.Approve(context.Background(), volume, name, config.Identity.Fingerprint())
	require.NoError(c.t, err)
	return c.Dial(name+"-unused", func(dialed *client.Config) { *dialed = config }), config
}

// AddPersonDevice lets inviter enrol a new device of the person called name. The device and its host are called host.
func (c *Cluster) AddPersonDevice(inviter *client.Client, name, host string) (*client.Client, client.Config) {
	invitation, err := inviter.InvitePerson(context.Background(), name, time.Hour)
	require.NoError(c.t, err)
	config, err := c.Join(host, invitation)
	require.NoError(c.t, err)
	_, err = inviter.ApprovePerson(context.Background(), name, config.Identity.Fingerprint())
	require.NoError(c.t, err)
	return c.Dial(host+"-unused", func(dialed *client.Config) { *dialed = config }), config
}
