//go:build !linux

package witness

import "errors"

func mapCell(string) (*Cell, error) { return nil, errors.ErrUnsupported }
