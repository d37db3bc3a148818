// Package witness lets any server vouch that a restarted metadata server continues that server's newest incarnation.
//
// A witness keeps one value for each metadata server. A claim replaces a value in the claimant's lineage with its
// incarnation, and any other with a random one. So once an incarnation has made a claim, the witness never vouches
// for a disk that lacks it. A witness that forgets its values vouches for nobody. model/resume.pml checks the rule.
package witness

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// MaxLineageLength is the number of incarnations that a disk remembers.
const MaxLineageLength = 256

// generationKey names the cell whose first word counts the calls of RevokeAll.
const generationKey = "generation"

// The words of a metadata server's cell.
const (
	valueWord = iota
	lastVoterWord
	lastPositionWord
	generationWord
)

// RecordClaim applies claim. The witness vouches if the value in the result is the claimant's incarnation.
func (m *Memory) RecordClaim(claim *wire.IncarnationClaim) (*wire.WitnessRecord, error) {
	if length := len(claim.Lineage); length == 0 || length > MaxLineageLength || slices.Contains(claim.Lineage, 0) {
		return nil, errcode.New(errcode.InvalidArgument, "the lineage has %d incarnations, expected 1 to %d that are not 0", length, MaxLineageLength)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	generationCell, err := m.getCellLocked(generationKey)
	if err != nil {
		return nil, err
	}
	cell, err := m.getCellLocked(fmt.Sprintf("witness %d %q", claim.ClusterId, claim.Name))
	if err != nil {
		return nil, err
	}
	generation, value := generationCell[0].Load(), cell[valueWord].Load()
	isContinued := cell[generationWord].Load() == generation && value != 0 && (slices.Contains(claim.Lineage, value) || value == claim.ExpectedValue)
	if value = max(rand.Uint64(), 1); isContinued {
		value = claim.Lineage[len(claim.Lineage)-1]
	}
	cell[valueWord].Store(value)
	cell[generationWord].Store(generation)
	if isContinued && claim.LogPosition != 0 {
		cell[lastVoterWord].Store(value)
		cell[lastPositionWord].Store(claim.LogPosition)
	}
	return &wire.WitnessRecord{Value: value, LastVoter: cell[lastVoterWord].Load(), LastLogPosition: cell[lastPositionWord].Load()}, nil
}

// RevokeAll makes the witness vouch for no metadata server until a running one registers again.
func (m *Memory) RevokeAll() error {
	cell, err := m.GetCell(generationKey)
	if err == nil {
		cell[0].Add(1)
	}
	return err
}
