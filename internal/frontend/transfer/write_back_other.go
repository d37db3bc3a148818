//go:build !linux

package transfer

func hasWriteBack(string) bool { return false }
