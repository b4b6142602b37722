package machine

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxSequenceGapCount bounds the size of the progress record.
const maxSequenceGapCount = 128

// recordSequenceGap stores the sequences that the job's first mark of this term has skipped since previousSequence.
// The records may be those of a backup, and the marks issued after it may be in a directory that is not mounted yet.
func recordSequenceGap(j *job, previousSequence uint64) {
	isFirstMark := !j.hasIssuedMark
	j.hasIssuedMark = true
	if _, isDirectory := storeurl.GetDirectory(j.cluster.config.WorkStoreURL); !isDirectory || !isFirstMark ||
		previousSequence == 0 {
		return
	}
	gaps := j.progress.SequenceGaps
	gaps = append(
		gaps,
		&wire.SequenceGap{After: previousSequence, Before: j.checkpoint.Sequence, SharedAmount: int64(j.ledger.Committed())},
	)
	if len(gaps) > maxSequenceGapCount { // A restart loop leaves the shortest gaps.
		shortest := slices.MinFunc(gaps, func(a, b *wire.SequenceGap) int {
			return cmp.Compare(a.Before-a.After, b.Before-b.After)
		})
		gaps = slices.DeleteFunc(gaps, func(gap *wire.SequenceGap) bool { return gap == shortest })
	}
	j.progress.SequenceGaps = gaps
}

// findSequenceGap returns the gap that contains sequence, or nil.
func findSequenceGap(j *job, sequence uint64) *wire.SequenceGap {
	for _, gap := range j.progress.SequenceGaps {
		if gap.After < sequence && sequence < gap.Before {
			return gap
		}
	}
	return nil
}

// isMarkUnrecorded reports whether the mark with the given sequence was issued from records that the job has lost.
func isMarkUnrecorded(j *job, sequence uint64) bool {
	return sequence > j.checkpoint.Sequence || findSequenceGap(j, sequence) != nil
}

// adoptMarkSequence makes the mark with the given sequence a recorded one.
func adoptMarkSequence(j *job, sequence uint64) {
	if gap := findSequenceGap(j, sequence); gap != nil {
		gap.After = sequence
		gap.SharedAmount = int64(j.ledger.Committed())
	}
	j.checkpoint.Sequence = max(j.checkpoint.Sequence, sequence)
}
