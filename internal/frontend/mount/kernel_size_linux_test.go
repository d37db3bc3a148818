package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKernelSizeIncludesAWriteThatEndsAfterATruncatingOpen(t *testing.T) {
	var size kernelSize
	size.recordReport(newOrigin(1), 7000)
	size.recordChange(2, 101)
	require.False(t, size.mayBeLateEnd(101))
	size.beginTruncatingOpen(3)
	require.True(t, size.mayBeLateEnd(101))
	require.False(t, size.mayBeLateEnd(100))
}
