package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// sizeFlag is a byte count or offset from 0 to format.MaxFileSize, with an optional binary unit.
type sizeFlag int64

const sizeUnits = "KMGTPE"

func (s *sizeFlag) Set(text string) error {
	digits := strings.TrimRight(text, sizeUnits+"iB")
	shift, isValid := 0, digits == text
	for index, unit := range sizeUnits {
		if suffix := text[len(digits):]; suffix == string(unit) || suffix == string(unit)+"iB" {
			shift, isValid = 10*(index+1), true
		}
	}
	// A sign is refused: truncate(1) reads +N as a relative size.
	value, err := strconv.ParseUint(digits, 10, 64)
	if !isValid || err != nil || value > format.MaxFileSize>>shift {
		return fmt.Errorf("expected a number of bytes from 0 to %d, such as 4096 or 64MiB", int64(format.MaxFileSize))
	}
	*s = sizeFlag(value << shift)
	return nil
}

func (s *sizeFlag) String() string {
	value, suffix := int64(*s), ""
	for index := 0; value != 0 && value%1024 == 0; index++ {
		value, suffix = value/1024, sizeUnits[index:index+1]+"iB"
	}
	return strconv.FormatInt(value, 10) + suffix
}

func (*sizeFlag) Type() string { return "size" }
