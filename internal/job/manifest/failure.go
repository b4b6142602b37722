package manifest

import (
	"math/bits"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
)

const (
	// maxCauseBytes keeps the failures of a full segment at one destination within the size limit of a file.
	maxCauseBytes = 1024
	// CauseSeparator separates the causes of one key at several destinations.
	CauseSeparator = "; and "
)

// FailDestinations fails the entry at the destinations of mask. Their other facts, and the others' decisions, stay.
func (e *Entry) FailDestinations(mask uint32, reason decision.Reason, cause string) {
	if len(cause) > maxCauseBytes {
		cause = cause[:maxCauseBytes/2] + "..." + cause[len(cause)-maxCauseBytes/2:]
	}
	cause = strings.ToValidUTF8(cause, "?")
	for index := range bitmask.IterateIndexes(mask) {
		e.Decisions[index] = decision.Decision{
			Action: decision.Fail, Reason: reason, Cause: cause, IsNew: e.Decisions[index].IsNew,
		}
	}
}

// DescribeFailures returns why the entry has failed at the destinations of mask, which is not empty.
func (e *Entry) DescribeFailures(spec *hopcopyv1.JobSpec, mask uint32) string {
	var causes []string
	for mask != 0 {
		first := e.Decisions[bits.TrailingZeros32(mask)]
		var indexes []int
		for index := range bitmask.IterateIndexes(mask) {
			if other := &e.Decisions[index]; other.Reason == first.Reason && other.Cause == first.Cause {
				indexes, mask = append(indexes, index), mask&^(1<<index)
			}
		}
		causes = append(causes, first.DescribeFailure(spec, indexes...))
	}
	return JoinCauses(causes)
}

// JoinCauses returns the first of causes, and each other one that is distinct and fits in maxCauseBytes.
func JoinCauses(causes []string) string {
	joined := causes[0]
	for index, cause := range causes {
		isDistinct := slices.Index(causes, cause) == index
		if index > 0 && isDistinct && len(joined)+len(CauseSeparator)+len(cause) <= maxCauseBytes {
			joined += CauseSeparator + cause
		}
	}
	return joined
}
