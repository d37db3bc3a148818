package config

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/term"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// PassphraseVariable names the file that holds the passphrase of a protected identity. Without it, the
// passphrase is read from the terminal.
const PassphraseVariable = "BLINDFS_PASSPHRASE_FILE"

// LoadIdentity reads an identity file, and asks for its passphrase if it has one.
func LoadIdentity(path string) (*keyring.Identity, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	identity, err := keyring.UnlockIdentity(text, func() (string, error) {
		return ReadPassphrase(os.Getenv(PassphraseVariable), "Passphrase of "+path+": ")
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return identity, nil
}

// NeedsPassphrasePrompt reports whether LoadIdentity would ask for a passphrase on the terminal.
func NeedsPassphrasePrompt(path string) (isNeeded bool) {
	if text, err := readText(path); err == nil && os.Getenv(PassphraseVariable) == "" {
		_, _ = keyring.UnlockIdentity(text, func() (string, error) {
			isNeeded = true
			return "", errcode.PermissionDenied
		})
	}
	return isNeeded
}

// WriteIdentity atomically replaces the identity file at path. An empty passphrase leaves it unprotected.
func WriteIdentity(path string, identity *keyring.Identity, passphrase string) (err error) {
	text := identity.Marshal()
	if passphrase != "" {
		if text, err = identity.MarshalProtected(passphrase); err != nil {
			return err
		}
	}
	return atomicfile.Write(path, text, 0o600)
}

// ReadPassphrase returns the first line of the file at path or, if path is empty, prompts on the
// terminal. It never reads standard input, which may carry data.
func ReadPassphrase(path, prompt string) (passphrase string, err error) {
	var text []byte
	if path != "" {
		text, err = readText(path)
	} else {
		text, err = readFromTerminal(prompt)
	}
	passphrase, _, _ = strings.Cut(string(text), "\n")
	if passphrase = strings.TrimSuffix(passphrase, "\r"); err == nil && passphrase == "" {
		return "", errcode.New(errcode.InvalidArgument, "the passphrase is empty")
	}
	return passphrase, err
}

func readFromTerminal(prompt string) ([]byte, error) {
	name := "/dev/tty"
	if runtime.GOOS == "windows" {
		name = "CONIN$"
	}
	terminal, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "a passphrase is needed, but there is no terminal and %s is not set", PassphraseVariable)
	}
	defer terminal.Close()
	fmt.Fprint(os.Stderr, prompt)
	defer fmt.Fprintln(os.Stderr)
	return term.ReadPassword(int(terminal.Fd()))
}
