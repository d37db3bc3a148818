package naming

import "github.com/blindfs/blindfs/internal/protocol/errcode"

// Collisions finds the names of a source directory that a copy would store under one entry.
type Collisions struct {
	folding Folding
	// spellings has up to two names for each folded one.
	spellings map[string][]string
}

// NewCollisions returns an empty set for a destination with folding.
func NewCollisions(folding Folding) Collisions { return Collisions{folding, map[string][]string{}} }

// AddName records a name of the source.
func (c Collisions) AddName(name string) {
	if folded := c.folding.Fold(name); c.folding != Exact && len(c.spellings[folded]) < 2 {
		c.spellings[folded] = append(c.spellings[folded], name)
	}
}

// CheckName fails with Exists if name is one of several spellings. A copy skips all of them, because each could replace
// an earlier copy of another.
func (c Collisions) CheckName(name string) error {
	if spellings := c.spellings[c.folding.Fold(name)]; len(spellings) > 1 {
		return errcode.New(errcode.Exists, "the destination ignores case and Unicode normalization, so %+q and %+q are one name there; rename one of them", spellings[0], spellings[1])
	}
	return nil
}
