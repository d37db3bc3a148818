package blindfs

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Config holds the settings of a client.toml as values, for a program that keeps its identity in a secret
// store. The client updates its certificate and keyring heads, which are not secret, so those stay in files.
type Config struct {
	// MetaAddresses lists metadata servers as host:port. One that is reachable is enough.
	MetaAddresses []string
	// Identity is the contents of an identity file. Passphrase unlocks it, if it is protected.
	Identity   []byte
	Passphrase string
	// RootKey is the organization's key, as in keys.root_key.
	RootKey string
	// HeadDirectory stores the newest keyring hash of each volume, to detect rollback.
	HeadDirectory string
	// AuthorityPath and CertificatePath are tls.authority and tls.certificate.
	AuthorityPath, CertificatePath string

	// The remaining fields are optional.

	// KeyPath, RecoveryRecipientPath and CreatorApproval are an administrator's tls.key,
	// keys.recovery_recipient and keys.creator_approval.
	KeyPath, RecoveryRecipientPath, CreatorApproval string
	// Volume is the volume that an empty name selects. The default is "default".
	Volume string
	// Timeout is how long a call retries. The default is 30 s, and a negative value means no limit.
	// The time that its bytes need on a slow link does not count.
	Timeout time.Duration
	// CacheBytes is the size of the block cache. The default is 32 MiB.
	CacheBytes int64
	// DefragmentDelay is how long a fragmented range must go unwritten before the client merges it. The
	// default is 1 minute, and a negative value means never.
	DefragmentDelay time.Duration
	// Logger receives the failures of background work. By default they are discarded.
	Logger *slog.Logger
}

// Connect reads the client.toml at configPath and connects to its cluster. An empty configPath
// selects $BLINDFS_CONFIG, or else blindfs/client.toml in [os.UserConfigDir]. ctx bounds only this call.
func Connect(ctx context.Context, configPath string) (*Client, error) {
	connected, err := vfs.Connect(ctx, configPath)
	return (*Client)(connected), err
}

// Dial is like [Connect], but reads neither client.toml nor an identity file, and never prompts.
func Dial(ctx context.Context, c Config) (*Client, error) {
	for _, field := range []struct {
		name   string
		length int
	}{
		{"MetaAddresses", len(c.MetaAddresses)}, {"Identity", len(c.Identity)}, {"RootKey", len(c.RootKey)},
		{"HeadDirectory", len(c.HeadDirectory)}, {"AuthorityPath", len(c.AuthorityPath)}, {"CertificatePath", len(c.CertificatePath)},
	} {
		if field.length == 0 {
			return nil, errcode.New(errcode.InvalidArgument, "Config.%s is empty", field.name)
		}
	}
	identity, err := config.ParseIdentity(c.Identity, c.Passphrase)
	if err != nil {
		return nil, err
	}
	file := config.File{
		MetaAddresses: c.MetaAddresses, Timeout: configfile.Duration{Duration: c.Timeout}, CacheBytes: c.CacheBytes,
		DefragmentDelay: configfile.Duration{Duration: c.DefragmentDelay},
		Keys:            config.Keys{RootKey: c.RootKey, RecoveryRecipient: c.RecoveryRecipientPath, CreatorApproval: c.CreatorApproval, HeadDirectory: c.HeadDirectory},
		TLS:             configfile.TLS{Authority: c.AuthorityPath, Certificate: c.CertificatePath, Key: c.KeyPath},
	}
	clientConfig, err := file.ClientConfigWithIdentity(identity)
	if err != nil {
		return nil, err
	}
	clientConfig.Logger = c.Logger
	connected, err := vfs.Dial(ctx, clientConfig, cmp.Or(c.Volume, config.DefaultVolume))
	return (*Client)(connected), err
}
