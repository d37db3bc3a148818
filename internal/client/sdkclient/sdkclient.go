// Package sdkclient defines the representation of blindfs.Client, so that tests can wrap a client of a
// simulated cluster without a constructor in the public API:
//
//	(*blindfs.Client)(sdkclient.New(session, defaultVolume))
package sdkclient

import "github.com/blindfs/blindfs/internal/client"

// Client has no exported field, because blindfs.Client would inherit it.
type Client struct {
	session       *client.Client
	defaultVolume string
}

// New wraps session. defaultVolume is the volume that an empty name selects.
func New(session *client.Client, defaultVolume string) *Client {
	return &Client{session: session, defaultVolume: defaultVolume}
}

// Session returns the wrapped session.
func (c *Client) Session() *client.Client { return c.session }

// DefaultVolume returns the volume that an empty name selects.
func (c *Client) DefaultVolume() string { return c.defaultVolume }

// ExtendVolume returns the sdkextension.Volume of a *blindfs.Volume. Package blindfs sets it, since it cannot import that package.
var ExtendVolume func(volume any) any
