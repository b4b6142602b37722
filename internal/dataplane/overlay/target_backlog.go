package overlay

// A target reports the pieces that it receives, so a source knows how much of its traffic is on the way to each one.
// It sends the next piece where that is least. Every target then has a queue, and a slow one gets a smaller share
// within a round trip. See journal/pieces.md.

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// piecesPerReport is the number of pieces that one CHUNK_OUTCOME_RECEIVED stands for.
	piecesPerReport = 2
	// maxSkippedRounds is the number of turns that a split may miss, so that lost reports do not stop it.
	maxSkippedRounds = 4
)

// addBacklog adds pieceCount pieces of c to the backlogs of the destinations in mask.
func (s *sender) addBacklog(c *split, mask uint32, pieceCount int) {
	for index := range bitmask.IterateIndexes(mask & c.missingMask) {
		change := max(pieceCount, -c.backlogCounts[index])
		c.backlogCounts[index] += change
		target := c.binding.targets[s.members.view.getDestinationRegion(index)]
		s.targetBacklogs[target] += units.Bytes(change) * c.pieces[0].Size
		if s.targetBacklogs[target] == 0 {
			delete(s.targetBacklogs, target)
		}
	}
}

// clearBacklog must precede a change of the targets of c, and the end of c for the destinations in mask.
func (s *sender) clearBacklog(c *split, mask uint32) {
	s.addBacklog(c, mask, -len(c.pieces)*maxPieceCount)
}

// rankSplit returns a value that is lowest for the split whose piece should be next.
func (s *sender) rankSplit(c *split) (rank int64) {
	if s.pieceSequence-c.lastPieceSequence > maxSkippedRounds*int64(s.neighborCount) {
		return c.lastPieceSequence - s.pieceSequence
	}
	for _, key := range c.binding.targets {
		rank += int64(s.targetBacklogs[key])
	}
	return rank
}

// sortReadyPieces reorders the pieces of readyQueue among themselves.
func (s *sender) sortReadyPieces() {
	if len(s.splits) < 2 {
		return
	}
	for _, c := range s.splits {
		c.rank = s.rankSplit(c)
	}
	pieces := slices.DeleteFunc(slices.Clone(s.readyQueue), func(d *delivery) bool { return d.split == nil })
	slices.SortStableFunc(pieces, func(a, b *delivery) int { return cmp.Compare(a.split.rank, b.split.rank) })
	for index, d := range s.readyQueue {
		if d.split != nil {
			s.readyQueue[index], pieces = pieces[0], pieces[1:]
		}
	}
}
