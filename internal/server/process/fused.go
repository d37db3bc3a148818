package process

import "github.com/blindfs/blindfs/internal/server/meta/relay"

type localStore = relay.LocalStore

// SetLocalStore makes the shards of a metadata server keep their blocks in storageServer.
func (c *Config) SetLocalStore(storageServer *Process) {
	c.localStore, _ = storageServer.node.(localStore)
}
