package keyring

import (
	"bytes"
	"errors"
	"io"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// maxWorkFactor bounds scrypt's memory, which is 1 KiB << work factor, at 1 GiB. age writes 18, and by
// default accepts 22.
const maxWorkFactor = 20

// MarshalProtected returns the identity file encrypted to passphrase, as "age --passphrase --armor" does.
func (i *Identity) MarshalProtected(passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "protect identity: %v", err)
	}
	var text bytes.Buffer
	armored := armor.NewWriter(&text)
	writer, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(i.Marshal())
	err = errors.Join(err, writer.Close(), armored.Close())
	return text.Bytes(), err
}

// UnlockIdentity is ParseIdentity for a file that may be encrypted to a passphrase, in either of age's
// encodings. It calls getPassphrase only if it is.
func UnlockIdentity(text []byte, getPassphrase func() (string, error)) (*Identity, error) {
	var source io.Reader
	switch trimmed := bytes.TrimSpace(text); {
	case bytes.HasPrefix(trimmed, []byte(armor.Header)):
		lines := bytes.FieldsFunc(trimmed, func(r rune) bool { return r == '\r' || r == '\n' })
		for index, line := range lines {
			lines[index] = bytes.TrimSpace(line)
		}
		source = armor.NewReader(bytes.NewReader(bytes.Join(lines, []byte("\n"))))
	case bytes.HasPrefix(text, []byte("age-encryption.org/")):
		source = bytes.NewReader(text)
	default:
		return ParseIdentity(text)
	}
	passphrase, err := getPassphrase()
	if err != nil {
		return nil, err
	}
	key, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "unlock identity: %v", err)
	}
	key.SetMaxWorkFactor(maxWorkFactor)
	reader, err := age.Decrypt(source, key)
	if _, isWrong := errors.AsType[*age.NoIdentityMatchError](err); isWrong {
		return nil, errcode.New(errcode.PermissionDenied, "the passphrase is incorrect")
	}
	if err == nil {
		text, err = io.ReadAll(reader)
	}
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "the protected identity is damaged: %v", err)
	}
	return ParseIdentity(text)
}
