//go:build !linux

package transfer

import "errors"

func createAnonymousFile(string) (*pendingFile, error) { return nil, errors.ErrUnsupported }
