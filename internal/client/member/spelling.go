package member

import (
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// spellings maps a folded name to the names that differ from it only in case or Unicode normalization.
type spellings map[string]map[string]bool

func newSpellings(names []string) spellings {
	s := spellings{}
	for _, name := range names {
		s.add(name)
	}
	return s
}

func (s spellings) add(name string) {
	folded := naming.Unicode15.Fold(name)
	if s[folded] == nil {
		s[folded] = map[string]bool{}
	}
	s[folded][name] = true
}

// check fails if s lacks name, but has another spelling of it. The message escapes the two, which can look equal.
func (s spellings) check(kind, name string) error {
	known := s[naming.Unicode15.Fold(name)]
	for other := range known {
		if !known[name] {
			return errcode.New(errcode.Exists, "%s %+q differs from %+q only in case or Unicode normalization", kind, name, other)
		}
	}
	return nil
}
