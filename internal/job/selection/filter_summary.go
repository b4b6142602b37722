package selection

import (
	"hash/fnv"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
)

const (
	// confirmationGlob matches no key. A further exclude rule with it confirms a change that looks like an exchange.
	confirmationGlob = "/.hopcopy/"
	// otherKeysHash stands for the keys that no rule but a catch-all matches.
	otherKeysHash uint64 = 0
)

// A FilterSummary describes the rules of one destination well enough to tell that rules have moved between two. It is
// immutable.
type FilterSummary struct {
	id FilterID
	// digest and the hashes omit the confirmations.
	digest checksum.Digest
	// includes and excludes hold the sorted hashes of the globs.
	includes, excludes []uint64
	confirmationCount  int
}

// A FilterKey is equal for the summaries of equal rules.
type FilterKey struct {
	id                FilterID
	digest            checksum.Digest
	confirmationCount int
}

// SummarizeFilter returns the summary of a destination's rules.
func SummarizeFilter(rules []*hopcopyv1.FilterRule) *FilterSummary {
	s := &FilterSummary{id: computeFilterID(rules)}
	for len(rules) > 0 && rules[0].GetExclude() && rules[0].GetGlob() == confirmationGlob {
		s.confirmationCount, rules = s.confirmationCount+1, rules[1:]
	}
	if computeFilterID(rules) == allKeysFilterID {
		rules = nil
	}
	s.digest = checksum.HashObject(appendRules(nil, rules))
	includesOtherKeys := true
	for _, rule := range rules {
		hash := fnv.New64a()
		hash.Write([]byte(rule.GetGlob()))
		switch includesOtherKeys = rule.GetExclude(); {
		case isCatchAllGlob(rule.GetGlob()):
			includesOtherKeys = !rule.GetExclude()
		case rule.GetExclude():
			s.excludes = append(s.excludes, hash.Sum64())
		default:
			s.includes = append(s.includes, hash.Sum64())
		}
	}
	if includesOtherKeys {
		s.includes = append(s.includes, otherKeysHash)
	}
	slices.Sort(s.includes)
	slices.Sort(s.excludes)
	return s
}

// GetKey returns a key under which equal summaries can be shared.
func (s *FilterSummary) GetKey() FilterKey { return FilterKey{s.id, s.digest, s.confirmationCount} }

// IsRestricted reports whether the rules may exclude a key.
func (s *FilterSummary) IsRestricted() bool { return s.id != noFilterID && s.id != allKeysFilterID }

// HasSameRules ignores the confirmations, and equates "+ **" with no rule.
func (s *FilterSummary) HasSameRules(other *FilterSummary) bool { return s.digest == other.digest }

// countSharedRules ignores the catch-all rules, which most filters share.
func (s *FilterSummary) countSharedRules(other *FilterSummary) (count int) {
	for _, lists := range [][2][]uint64{{s.includes, other.includes}, {s.excludes, other.excludes}} {
		for _, hash := range lists[0] {
			if hash != otherKeysHash && containsHash(lists[1], hash) {
				count++
			}
		}
	}
	return count
}

func containsHash(sorted []uint64, hash uint64) bool {
	_, exists := slices.BinarySearch(sorted, hash)
	return exists
}

func subtractHashes(sorted, removed []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(sorted), func(hash uint64) bool { return containsHash(removed, hash) })
}

// A FilterChange is the replacement of one destination's filter.
type FilterChange struct {
	previous, next                 *FilterSummary
	addedIncludes, removedExcludes []uint64
}

// CompareFilters returns the change from previous to next.
func CompareFilters(previous, next *FilterSummary) FilterChange {
	change := FilterChange{previous: previous, next: next}
	if !previous.HasSameRules(next) {
		change.addedIncludes = subtractHashes(next.includes, previous.includes)
		change.removedExcludes = subtractHashes(previous.excludes, next.excludes)
	}
	return change
}

// MayWiden reports whether a restricted filter gains an include rule, loses an exclude rule or only reorders its rules.
func (c FilterChange) MayWiden() bool {
	isReordered := slices.Equal(c.previous.includes, c.next.includes) && slices.Equal(c.previous.excludes, c.next.excludes)
	return c.previous.IsRestricted() && !c.previous.HasSameRules(c.next) &&
		(len(c.addedIncludes) > 0 || len(c.removedExcludes) > 0 || isReordered)
}

// TakesShareFrom reports whether c, which MayWiden, gains what the destination of other gives up in the same job: its
// whole filter, an include rule, or the lack of an exclude rule. Edits of other rules do not hide that.
func (c FilterChange) TakesShareFrom(other FilterChange) bool {
	isGivenUp := func(hash uint64) bool {
		return containsHash(other.previous.includes, hash) && !containsHash(other.next.includes, hash)
	}
	isTakenOver := func(hash uint64) bool {
		return containsHash(other.next.excludes, hash) && !containsHash(other.previous.excludes, hash)
	}
	return !other.previous.HasSameRules(other.next) && (c.next.HasSameRules(other.previous) ||
		slices.ContainsFunc(c.addedIncludes, isGivenUp) || slices.ContainsFunc(c.removedExcludes, isTakenOver))
}

// AdoptsFilter reports whether c, which MayWiden, results in the restricted filter other, or drops a rule and then has
// more rules in common with other than with its previous filter.
func (c FilterChange) AdoptsFilter(other *FilterSummary) bool {
	if !other.IsRestricted() || c.next.HasSameRules(other) {
		return other.IsRestricted()
	}
	keptCount := c.previous.countSharedRules(c.next)
	return keptCount < c.previous.countSharedRules(c.previous) && other.countSharedRules(c.next) > keptCount
}

// IsConfirmed reports whether the next filter has a confirmation that came neither from the previous one nor from other.
func (c FilterChange) IsConfirmed(other *FilterSummary) bool {
	return c.next.confirmationCount > max(c.previous.confirmationCount, other.confirmationCount)
}
