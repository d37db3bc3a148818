package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// CheckLeaseSupport fails with UnsupportedVersion if the servers cannot serve PinLease.
func (v *Volume) CheckLeaseSupport(ctx context.Context) error {
	isSupported, err := v.opened.Client.HasMetaFeatureLevel(ctx, format.FeatureLevel1)
	if err == nil && !isSupported {
		return errcode.New(errcode.UnsupportedVersion, "a metadata server runs the first release, which has no leases for mappings and executables; upgrade every server first")
	}
	return err
}
