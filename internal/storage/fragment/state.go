package fragment

import "slices"

// SetState stores a small named value, such as a cursor. A crash that keeps it also keeps every
// change that was made before the call.
func (s *Store) SetState(name string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitForCache(); err != nil {
		return err
	}
	s.cache.setValue(encodeStateKey(name), append([]byte{}, value...))
	return nil
}

// GetState returns the value of the last SetState call for name, or nil.
func (s *Store) GetState(name string) (value []byte, err error) {
	key := encodeStateKey(name)
	s.mutex.Lock()
	for _, g := range slices.Backward(s.cache.generations[:]) {
		if cached, ok := g.values[string(key)]; ok {
			value = cached
		}
	}
	s.mutex.Unlock()
	if value != nil {
		return slices.Clone(value), nil
	}
	err = s.readIndex(key, func(stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

func encodeStateKey(name string) []byte { return append([]byte{stateTable}, name...) }
