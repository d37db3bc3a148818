package atomicfile

import (
	"errors"
	"os"
)

// IsDescriptorPath returns false, because Windows has no such paths.
func IsDescriptorPath(string) bool { return false }

// OpenInheritedDescriptor always fails.
func OpenInheritedDescriptor(string) (*os.File, error) { return nil, errors.ErrUnsupported }
