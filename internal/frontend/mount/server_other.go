//go:build !linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// Server is a mounted volume.
type Server struct{}

// Mount fails, because only Linux is supported.
func Mount(context.Context, *vfs.Inodes, string, Options) (*Server, error) {
	return nil, fmt.Errorf("mount on %s: %w", runtime.GOOS, errors.ErrUnsupported)
}

// AttachDrive fails, because only Linux is supported.
func AttachDrive(ctx context.Context, _ *vfs.Client, mountpoint string, options Options) (*Server, error) {
	return Mount(ctx, nil, mountpoint, options)
}

// CheckTraceRight does nothing, because Mount fails.
func CheckTraceRight(Options) error { return nil }

// Serve fails, because only Linux is supported.
func (*Server) Serve(context.Context) error { return errors.ErrUnsupported }
