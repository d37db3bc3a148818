// Package config reads and writes client.toml, and loads the keys and certificates that it names.
//
// A relative path in the file is relative to the file's directory. An unknown key is an error. CRLF line
// endings, byte order marks and blank lines do not affect the result.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// EnvironmentVariable names the file that Load reads by default.
	EnvironmentVariable = "BLINDFS_CONFIG"
	// DefaultVolume is the volume of a file that names none.
	DefaultVolume = "default"

	defaultHeadDirectory = "keyring-heads"
)

// File is the content of client.toml.
type File struct {
	Version         int                 `toml:"version"`
	MetaAddresses   []string            `toml:"meta_addresses" comment:"Metadata servers, as host:port. One that is reachable is enough."`
	Volume          string              `toml:"volume,omitempty" comment:"The volume of paths that name none."`
	Timeout         configfile.Duration `toml:"timeout,omitempty" comment:"How long a call retries before it fails. A negative value means no limit."`
	CacheBytes      int64               `toml:"cache_bytes,omitempty" comment:"The size of the in-memory block cache."`
	DefragmentDelay configfile.Duration `toml:"defragment_delay,omitempty" comment:"How long a fragmented range must go unwritten before this client merges it. A negative value means never."`
	Keys            Keys                `toml:"keys,omitempty" comment:"Paths are relative to this file."`
	TLS             configfile.TLS      `toml:"tls"`
}

// ResolvePath returns path, or if that is empty the value of BLINDFS_CONFIG, or else
// blindfs/client.toml in the user's configuration directory.
func ResolvePath(path string) (string, error) {
	if path = cmp.Or(path, os.Getenv(EnvironmentVariable)); path != "" {
		return path, nil
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", fmt.Errorf("locate configuration: %s is not set and %w", EnvironmentVariable, err)
	}
	return filepath.Join(directory, "blindfs", "client.toml"), nil
}

// Load reads the file at ResolvePath(path). The result has defaults filled in and absolute paths.
func Load(path string) (*File, error) {
	path, err := ResolvePath(path)
	if err != nil {
		return nil, err
	}
	if path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	file := &File{Version: format.Version}
	if err := configfile.ReadTOML(path, file); err != nil {
		return nil, err
	}
	if err := file.validate(); err != nil {
		return nil, configfile.NewInvalidError(path, err)
	}
	file.Volume = cmp.Or(file.Volume, DefaultVolume)
	file.Keys.HeadDirectory = cmp.Or(file.Keys.HeadDirectory, defaultHeadDirectory)
	for _, field := range file.listPaths() {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return file, nil
}

// Write stores f at path atomically. Paths below the directory of path are stored relative to it, so
// that the directory can be moved.
func (f *File) Write(path string) error {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	stored := *f
	stored.Version = format.Version
	if err := stored.validate(); err != nil {
		return configfile.NewInvalidError(path, err)
	}
	for _, field := range stored.listPaths() {
		if relative, err := filepath.Rel(directory, *field); err == nil && filepath.IsLocal(relative) {
			*field = filepath.ToSlash(relative)
		}
	}
	text, err := toml.Marshal(stored)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o600)
}

func (f *File) listPaths() []*string {
	return []*string{&f.Keys.Identity, &f.Keys.RecoveryRecipient, &f.Keys.HeadDirectory, &f.TLS.Authority, &f.TLS.Certificate, &f.TLS.Key}
}

func (f *File) validate() error {
	if f.Version != format.Version {
		return fmt.Errorf("version is %d, expected %d", f.Version, format.Version)
	}
	if err := f.validateSettings(); err != nil {
		return err
	}
	for _, field := range []struct{ key, value string }{
		{"tls.authority", f.TLS.Authority},
		{"tls.certificate", f.TLS.Certificate},
	} {
		if field.value == "" {
			return fmt.Errorf("%s is missing or empty", field.key)
		}
	}
	if f.Keys.isAbsent() {
		return nil
	}
	if f.Keys.Identity == "" {
		return errors.New("keys.identity is missing or empty")
	}
	if f.Keys.RootKey == "" {
		return errors.New("keys.root_key is missing or empty")
	}
	if _, err := keyring.ParseVerifyingKey(f.Keys.RootKey); err != nil {
		return fmt.Errorf("keys.root_key: %w", err)
	}
	return nil
}

// validateSettings checks the fields other than keys and certificates.
func (f *File) validateSettings() error {
	if len(f.MetaAddresses) == 0 {
		return errors.New("meta_addresses is missing or empty")
	}
	for _, address := range f.MetaAddresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return fmt.Errorf("meta_addresses has %q, expected host:port", address)
		}
	}
	if f.CacheBytes < 0 {
		return fmt.Errorf("cache_bytes is %d, expected at least 0", f.CacheBytes)
	}
	return nil
}
