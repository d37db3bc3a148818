package config

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// minSMBPasswordLength is that of a generated password. Every local user can try passwords without a limit.
const minSMBPasswordLength = 26

// LoadOrCreateSMBPassword returns the password in the file NAME.smb-password beside the configuration NAME.toml, which
// ResolvePath finds for configPath. It generates a missing file.
func LoadOrCreateSMBPassword(configPath string) (string, error) {
	configPath, err := ResolvePath(configPath)
	if err != nil {
		return "", err
	}
	path := strings.TrimSuffix(configPath, filepath.Ext(configPath)) + ".smb-password"
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createFile(path, []byte(rand.Text()+"\n")); err == nil || errors.Is(err, fs.ErrExist) {
			contents, err = os.ReadFile(path)
		}
	}
	password := strings.TrimSpace(strings.TrimPrefix(string(contents), "\uFEFF"))
	if err == nil && len(password) < minSMBPasswordLength {
		err = errcode.New(errcode.InvalidArgument, "%s has a password of %d bytes, expected at least %d; delete the file to generate one", path, len(password), minSMBPasswordLength)
	}
	return password, err
}
