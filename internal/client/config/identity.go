package config

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// PassphraseVariable names the file that holds the passphrase of a protected identity. Without it, the
// passphrase is read from the terminal.
const PassphraseVariable = "BLINDFS_PASSPHRASE_FILE"

const encodingProblem = "has a control character or another encoding, expected UTF-8, or UTF-16 with a byte order mark"

// LoadIdentity reads an identity file, and asks for its passphrase if it has one.
func LoadIdentity(path string) (*keyring.Identity, error) {
	text, err := configfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	var passphrase string
	identity, err := keyring.UnlockIdentity(text, func() (_ string, err error) {
		passphrase, err = readPassphrase(os.Getenv(PassphraseVariable), "Passphrase of "+path+": ")
		return passphrase, err
	})
	// Any bytes are tried, because the first release encrypted to them.
	if err != nil && !isPassphraseText(passphrase) {
		return nil, fmt.Errorf("%s: %w; it %s", path, err, encodingProblem)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return identity, nil
}

// ParseIdentity is LoadIdentity for the contents of an identity file.
func ParseIdentity(contents []byte, passphrase string) (*keyring.Identity, error) {
	text, err := configfile.DecodeText("identity", bytes.NewReader(contents))
	if err != nil {
		return nil, err
	}
	return keyring.UnlockIdentity(text, func() (string, error) { return passphrase, nil })
}

// NeedsPassphrasePrompt reports whether LoadIdentity would ask for a passphrase on the terminal.
func NeedsPassphrasePrompt(path string) (isNeeded bool) {
	if text, err := configfile.ReadText(path); err == nil && os.Getenv(PassphraseVariable) == "" {
		_, _ = keyring.UnlockIdentity(text, func() (string, error) {
			isNeeded = true
			return "", errcode.PermissionDenied
		})
	}
	return isNeeded
}

// WriteIdentity atomically replaces the identity file at path. An empty passphrase leaves it unprotected.
func WriteIdentity(path string, identity *keyring.Identity, passphrase string) (err error) {
	if count := atomicfile.CountStaleLinks(path); count > 0 {
		return errcode.New(errcode.InvalidArgument, "%s has %d hard links, expected 1: the others would keep the key with its old protection", path, count+1)
	}
	text := identity.Marshal()
	if passphrase != "" {
		if text, err = identity.MarshalProtected(passphrase); err != nil {
			return err
		}
	}
	return atomicfile.Write(path, text, 0o600)
}

// ReadNewPassphrase returns the first line of the file at path or, if path is empty, prompts twice. It
// refuses a passphrase that could not be typed later.
func ReadNewPassphrase(path string) (string, error) {
	passphrase, err := readPassphrase(path, "New passphrase: ")
	if err == nil && !isPassphraseText(passphrase) {
		return "", errcode.New(errcode.InvalidArgument, "the new passphrase %s", encodingProblem)
	}
	if err != nil || path != "" {
		return passphrase, err
	}
	repeated, err := readPassphrase("", "Repeat it: ")
	if err == nil && repeated != passphrase {
		return "", errcode.New(errcode.InvalidArgument, "the passphrases differ")
	}
	return passphrase, err
}

// isPassphraseText detects a legacy code page by its invalid UTF-8, and UTF-16 without a byte order mark by its NUL bytes.
func isPassphraseText(passphrase string) bool {
	return !strings.ContainsFunc(passphrase, func(r rune) bool { return r == utf8.RuneError || r != '\t' && unicode.IsControl(r) })
}

// readPassphrase returns the first line of the file at path or, if path is empty, prompts on the
// terminal. It never reads standard input, which may carry data.
func readPassphrase(path, prompt string) (passphrase string, err error) {
	var text []byte
	if path != "" {
		text, err = configfile.ReadText(path)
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
