// Package configfile reads the small text files that configure clients and servers. CRLF line endings
// and byte order marks do not affect the result, and errors quote no content, which may be a secret.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// MaxSize is the size in bytes of the largest file.
const MaxSize = 1 << 20

// ReadTOML decodes the file at path into target. An unknown key is an error.
func ReadTOML(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return fmt.Errorf("load configuration: %w", err)
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	var header struct{ Version int }
	if toml.Unmarshal(text, &header) == nil && header.Version > format.Version {
		err = fmt.Errorf("version is %d, expected %d", header.Version, format.Version) // It explains any unknown key.
	} else if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		err = fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		err = describeSyntaxError(text, malformed)
	}
	if err != nil {
		return NewInvalidError(path, err)
	}
	return nil
}

// describeSyntaxError names a non-ASCII character, such as a no-break space, of which the library
// prints only the first byte. It quotes no more of text, which may hold a secret.
func describeSyntaxError(text []byte, cause *toml.DecodeError) error {
	line, column := cause.Position()
	if lines := bytes.Split(text, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		if character, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
			return fmt.Errorf("line %d, column %d: unexpected character %U, expected ASCII outside strings and comments", line, column, character)
		}
	}
	return fmt.Errorf("line %d, column %d: %w", line, column, cause)
}

// NewInvalidError reports that the configuration at path is invalid.
func NewInvalidError(path string, cause error) error {
	return errcode.New(errcode.InvalidArgument, "configuration %s: %v", path, cause)
}

// ReadText returns a small text file as UTF-8. A byte order mark selects UTF-8 or UTF-16.
func ReadText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return DecodeText(path, file)
}

// DecodeText is ReadText for a stream. name appears in errors.
func DecodeText(name string, source io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), MaxSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxSize {
		return nil, errcode.New(errcode.TooLarge, "%s is larger than %d bytes", name, MaxSize)
	}
	return text, nil
}
