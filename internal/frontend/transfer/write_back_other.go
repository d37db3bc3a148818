//go:build !linux

package transfer

import "os"

func hasWriteBack(*os.File) bool { return true }
