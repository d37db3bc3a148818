package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileCacheKeepsAValueThatIsUsedThroughAHint(t *testing.T) {
	const keptCount = 100
	cache := newFileCache[int, int](keptCount, nil)
	var hint fileHint[int, int]
	expected := cache.getValue(0, &hint, func(*int) {})
	for key := 1; key < 5*maxHintedPosition; key++ {
		if cache.getValue(key, nil, func(*int) {}); key%(keptCount-1) == 0 {
			require.Same(t, expected, cache.getValue(0, &hint, nil))
		}
	}
	require.Same(t, expected, cache.getValue(0, nil, nil))
	require.Nil(t, cache.getValue(-1, &hint, nil))
}

func TestHintDoesNotOutliveItsEntry(t *testing.T) {
	for name, evict := range map[string]func(*fileCache[int, int]){
		"trim": func(cache *fileCache[int, int]) { cache.trim(0) },
		"capacity": func(cache *fileCache[int, int]) {
			for key := range 1 + maxHintedPosition {
				cache.getValue(1+key, nil, func(*int) {})
			}
		},
	} {
		cache := newFileCache[int, int](1, nil)
		var hint fileHint[int, int]
		cache.getValue(0, &hint, func(*int) {})
		evict(cache)
		require.Nil(t, cache.getValue(0, &hint, nil), name)
	}
}
