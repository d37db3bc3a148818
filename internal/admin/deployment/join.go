package deployment

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/pelletier/go-toml/v2"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/process"
)

// maxBundleSize exceeds the size that configfile.ReadTOML accepts, so that it reports a larger input.
const maxBundleSize = 4 << 20

// bundle is everything that one server needs. It holds the server's private key, but not the authority's.
type bundle struct {
	Authority   string `toml:"authority,multiline"`
	Certificate string `toml:"certificate,multiline"`
	Key         string `toml:"key,multiline"`
	// Revocations lets a new server refuse revoked ones from its start.
	Revocations string         `toml:"revocations,omitempty"`
	Server      process.Config `toml:"server"`
	// authorityDER is the certificate in Authority. readBundle sets it.
	authorityDER []byte
}

type bundleFile struct {
	path    string
	content *string
}

func (b *bundle) listFiles(paths configfile.TLS) []bundleFile {
	return []bundleFile{{paths.Authority, &b.Authority}, {paths.Key, &b.Key}, {paths.Certificate, &b.Certificate}}
}

func (b *bundle) writeFiles(paths configfile.TLS) error {
	for _, file := range b.listFiles(paths) {
		if err := atomicfile.Write(file.path, []byte(*file.content), 0o600); err != nil {
			return err
		}
	}
	encoded, err := base64.StdEncoding.DecodeString(b.Revocations)
	var credentials wire.ServerCredentials
	if err = errors.Join(err, credentials.UnmarshalVTUnsafe(encoded)); err != nil {
		return errcode.New(errcode.InvalidArgument, "revocations: %v", err)
	}
	return pki.SaveRevocations(paths.Authority, credentials.Revocations)
}

// IssueBundle returns the configuration of the named server with a new key and certificate.
func IssueBundle(directory, name string) ([]byte, error) {
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err != nil {
		return nil, err
	}
	server, err := process.LoadConfig(filepath.Join(GetNodeDirectory(directory, name), ServerConfigName))
	if err != nil {
		return nil, err
	}
	temporary, err := os.MkdirTemp(filepath.Join(directory, "authority"), "issue-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temporary)
	if err := issueCredentials(authority, server.GetPeer(), temporary); err != nil {
		return nil, err
	}
	server.DataDirectory, server.TLS = DataDirectoryName, getTLSPaths("")
	revocations, err := pki.ReadRevocations(getAuthorityCertificatePath(directory))
	if err != nil {
		return nil, err
	}
	b := &bundle{Server: *server, Revocations: base64.StdEncoding.EncodeToString(wire.MustMarshal(&wire.ServerCredentials{Revocations: revocations}))}
	for _, file := range b.listFiles(getTLSPaths(temporary)) {
		content, err := os.ReadFile(file.path)
		if err != nil {
			return nil, err
		}
		*file.content = string(content)
	}
	return toml.Marshal(b)
}

// Join installs a bundle in a server's directory, and returns the server. A new directory gets the
// bundle's configuration with overrides applied. An existing one keeps its own, and only its key and
// certificate are replaced, provided that they are the same server's in the same cluster.
func Join(directory string, input io.Reader, overrides process.Config) (*process.Config, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	b, err := readBundle(directory, input)
	if err != nil {
		return nil, fmt.Errorf("read the output of 'blindfs cluster issue': %w", err)
	}
	path := filepath.Join(directory, ServerConfigName)
	existing, err := process.LoadConfig(path)
	if errors.Is(err, fs.ErrNotExist) {
		b.Server.TLS = getTLSPaths("")
		if err := b.Server.Override(overrides); err != nil {
			return nil, err
		}
		if err := b.writeFiles(getTLSPaths(directory)); err != nil {
			return nil, err
		}
		if err := b.Server.Write(path); err != nil {
			return nil, err
		}
		return process.LoadConfig(path)
	} else if err != nil {
		return nil, err
	}

	authority, err := pki.ReadAuthority(existing.TLS.Authority)
	switch {
	case err != nil:
		return nil, err
	case existing.GetPeer() != b.Server.GetPeer():
		return nil, errcode.New(errcode.Exists, "%s belongs to server %q, but the input is for %q", directory, existing.Name, b.Server.Name)
	case !bytes.Equal(authority, b.authorityDER):
		return nil, errcode.New(errcode.Exists, "%s belongs to another cluster than the input", directory)
	case !matchesOverrides(existing, overrides):
		return nil, errcode.New(errcode.Exists, "%s has other settings than the flags; edit it instead", path)
	}
	return existing, b.writeFiles(existing.TLS)
}

// readBundle decodes a bundle, and checks its credentials in a temporary subdirectory.
func readBundle(directory string, input io.Reader) (*bundle, error) {
	text, err := io.ReadAll(io.LimitReader(input, maxBundleSize))
	if err != nil {
		return nil, err
	}
	if len(text) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the input is empty")
	}
	temporary, err := os.MkdirTemp(directory, "join-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temporary)
	path, b := filepath.Join(temporary, "input"), &bundle{}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return nil, err
	}
	if err := configfile.ReadTOML(path, b); err != nil {
		return nil, err
	}
	b.Server.TLS = getTLSPaths(temporary)
	if err := b.Server.Validate(); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	if err := b.writeFiles(b.Server.TLS); err != nil {
		return nil, err
	}
	if b.authorityDER, err = pki.ReadAuthority(b.Server.TLS.Authority); err != nil {
		return nil, err
	}
	_, err = b.Server.OpenCredentials()
	return b, err
}

func matchesOverrides(s *process.Config, overrides process.Config) bool {
	changed := *s
	return changed.Override(overrides) == nil && reflect.DeepEqual(&changed, s)
}
