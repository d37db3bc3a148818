package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// sdkConnection is the client of one command on files. Those commands use only the public SDK.
type sdkConnection struct {
	*blindfs.Client
	config blindfs.Config
}

// withSDK adapts a command body that needs an sdkConnection.
func (app *application) withSDK(run func(*cobra.Command, *sdkConnection, []string) error) func(*cobra.Command, []string) error {
	return withClient(app.connector.connectSDK, run)
}

// connectSDK is like blindfs.Connect, but applies the global flags. It keeps the unlocked identity, so that a
// second connection needs no passphrase.
func (app *application) connectSDK(ctx context.Context) (*sdkConnection, error) {
	file, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	identity, _, err := file.Keys.Load()
	if err != nil {
		return nil, err
	}
	if identity == nil {
		return nil, errcode.New(errcode.InvalidArgument, "no identity is configured")
	}
	return dialSDK(ctx, blindfs.Config{
		MetaAddresses:         file.MetaAddresses,
		Identity:              identity.Marshal(),
		RootKey:               file.Keys.RootKey,
		HeadDirectory:         file.Keys.HeadDirectory,
		AuthorityPath:         file.TLS.Authority,
		CertificatePath:       file.TLS.Certificate,
		KeyPath:               file.TLS.Key,
		RecoveryRecipientPath: file.Keys.RecoveryRecipient,
		CreatorApproval:       file.Keys.CreatorApproval,
		Volume:                file.Volume,
		Timeout:               file.Timeout.Duration,
		CacheBytes:            file.CacheBytes,
		DefragmentDelay:       file.DefragmentDelay.Duration,
	})
}

func dialSDK(ctx context.Context, config blindfs.Config) (*sdkConnection, error) {
	connected, err := blindfs.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	return &sdkConnection{Client: connected, config: config}, nil
}
