//go:build !linux

package atomicfile

import "errors"

func renameExclusively(_, _ string) error { return errors.ErrUnsupported }
