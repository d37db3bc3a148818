package lock

import (
	"github.com/blindfs/blindfs/internal/base/failstop"
)

// Watchers wakes the requests that wait for a change to a table. The zero value is empty.
type Watchers struct {
	mutex failstop.Mutex
	// byFile is keyed by an encoded content.FileKey.
	byFile map[string]map[chan struct{}]bool
}

// Watch returns a channel that receives a value after Notify for file, until stop is called.
func (w *Watchers) Watch(file []byte) (changed <-chan struct{}, stop func()) {
	key, channel := string(file), make(chan struct{}, 1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byFile == nil {
		w.byFile = map[string]map[chan struct{}]bool{}
	}
	if w.byFile[key] == nil {
		w.byFile[key] = map[chan struct{}]bool{}
	}
	w.byFile[key][channel] = true
	return channel, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if delete(w.byFile[key], channel); len(w.byFile[key]) == 0 {
			delete(w.byFile, key)
		}
	}
}

// Notify wakes the watchers of file. It does not block.
func (w *Watchers) Notify(file []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for channel := range w.byFile[string(file)] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}
