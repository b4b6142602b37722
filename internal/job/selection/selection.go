// Package selection matches keys against a job's --include, --exclude and --publish-last globs.
// docs/selection.md specifies the syntax.
package selection

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Matcher holds the compiled globs of a selection. It is safe for concurrent use.
type Matcher struct {
	rules       []rule
	index       *literalIndex
	publishLast []glob
	directories Directories
	// omitsNestedRecords is set if the rules can omit a key, which the records of a nested copy would name. With a file
	// list it is not, because the listing fails each listed record that the rules include.
	omitsNestedRecords bool
	// The sets are nil only in the zero Matcher, which includes all keys.
	includedPrefixes, listedPrefixes prefixSet
}

type rule struct {
	glob
	excludes bool
}

// Compile returns the matcher of selection, which may be nil.
func Compile(selection *hopcopyv1.Selection) (*Matcher, error) {
	matcher := &Matcher{directories: GetDirectories(selection)}
	for _, filter := range selection.GetRules() {
		compiled, err := compileGlob(filter.GetGlob(), FormatRule(filter), filter.GetExclude())
		if err != nil {
			return nil, err
		}
		matcher.rules = append(matcher.rules, rule{compiled, filter.GetExclude()})
	}
	matcher.omitsNestedRecords = selection.GetFileList() == nil &&
		len(matcher.rules) > 0 && (matcher.rules[0].excludes || !matcher.rules[0].isCatchAll())
	matcher.index = newLiteralIndex(matcher.rules)
	for _, pattern := range selection.GetPublishLast() {
		compiled, err := compileGlob(pattern, FormatPublishLast(pattern), true)
		if err != nil {
			return nil, err
		}
		matcher.publishLast = append(matcher.publishLast, compiled)
	}
	matcher.includedPrefixes = matcher.directories.restrictPrefixes(newPrefixSet(matcher.listIncludedPrefixes()))
	matcher.listedPrefixes = newPrefixSet(append(matcher.listSentinelPrefixes(), matcher.includedPrefixes...))
	return matcher, nil
}

// GetDirectories returns the job's range. No rule includes or excludes a key outside it.
func (m *Matcher) GetDirectories() Directories { return m.directories }

// IsIncluded applies the first rule that matches key. A key that matches none is included unless the last rule
// is an include rule. If isSubtree is set, it reports whether any key below the directory key could be included.
func (m *Matcher) IsIncluded(key string, isSubtree bool) bool {
	_, isIncluded := m.applyRules(key, isSubtree, m.index.listCandidates(key))
	return isIncluded
}

// IsExcludedByRule reports whether the first rule that matches key is an exclude rule.
func (m *Matcher) IsExcludedByRule(key string) bool {
	ruleIndex, isIncluded := m.applyRules(key, false, m.index.listCandidates(key))
	return ruleIndex >= 0 && !isIncluded
}

// IsNestedMetadata reports whether key is in the metadata directory of a subdirectory.
func IsNestedMetadata(key string) bool { return strings.Contains(key, "/"+store.MetadataDirectory+"/") }

// applyRules is IsIncluded that also returns the index of the rule that applies, or -1.
// candidates is the result of listCandidates for key.
func (m *Matcher) applyRules(key string, isSubtree bool, candidates []int) (ruleIndex int, isIncluded bool) {
	if !m.directories.ContainsKey(key) && (!isSubtree || !m.directories.OverlapsPrefix(key)) {
		return -1, false
	}
	ruleIndex = len(m.rules)
	if found := slices.IndexFunc(candidates, func(index int) bool { return m.rules[index].matchesKey(key) }); found >= 0 {
		ruleIndex = candidates[found]
	}
	for index := 0; isSubtree && index < ruleIndex; index++ {
		if rule := &m.rules[index]; !rule.excludes && rule.canMatchBelow(key) {
			return index, true
		}
	}
	switch isMatched := ruleIndex < len(m.rules); {
	case isMatched && m.rules[ruleIndex].excludes:
		return ruleIndex, false
	case !isSubtree && m.omitsNestedRecords && IsNestedMetadata(key):
		return -1, false
	case isMatched:
		return ruleIndex, true
	}
	return -1, len(m.rules) == 0 || m.rules[len(m.rules)-1].excludes
}

// IsPublishedLast reports whether key is held back until all other keys are verified.
func (m *Matcher) IsPublishedLast(key string) bool { return m.findPublishLast(key) >= 0 }

func (m *Matcher) findPublishLast(key string) int {
	return slices.IndexFunc(m.publishLast, func(g glob) bool { return g.matchesKey(key) })
}

// Validate checks the globs, the order of the rules and the list references of selection, which may be nil.
func Validate(selection *hopcopyv1.Selection) error {
	matcher, err := Compile(selection)
	if err != nil {
		return err
	}
	patterns := slices.Clone(selection.GetPublishLast())
	for _, filter := range selection.GetRules() {
		patterns = append(patterns, filter.GetGlob())
	}
	for _, pattern := range patterns {
		if err := checkAmbiguity(pattern, false); err != nil {
			return err
		}
	}
	return errors.Join(matcher.validateOrder(), validateDirectories(selection),
		keylist.ValidateReference(selection.GetFileList()), keylist.ValidateReference(selection.GetChecksumList()))
}

// FindDifference returns the flags in which two selections differ first, or "" if they are equal.
func FindDifference(a, b *hopcopyv1.Selection) string {
	switch {
	case !slices.EqualFunc(a.GetRules(), b.GetRules(), func(x, y *hopcopyv1.FilterRule) bool { return proto.Equal(x, y) }):
		return "--include or --exclude"
	case !proto.Equal(a.GetFileList(), b.GetFileList()):
		return "--files-from"
	case !proto.Equal(a.GetChecksumList(), b.GetChecksumList()):
		return "--checksums"
	case !slices.Equal(a.GetPublishLast(), b.GetPublishLast()):
		return "--publish-last"
	case a.GetDeliverOnce() != b.GetDeliverOnce():
		return "--deliver-once"
	case a.GetDeleteRemoved() != b.GetDeleteRemoved():
		return "--delete"
	case a.GetDeleteExcluded() != b.GetDeleteExcluded():
		return "--delete-excluded"
	case a.GetConfirmMounts() != b.GetConfirmMounts():
		return "--confirm-mounts"
	case a.GetMinAgeSeconds() != b.GetMinAgeSeconds():
		return "--min-age"
	case a.GetCopyLinks() != b.GetCopyLinks():
		return "--copy-links"
	case a.GetSkipArchived() != b.GetSkipArchived():
		return "--archived"
	case a.GetRestoreTier() != b.GetRestoreTier():
		return "--archived or --restore-tier"
	case a.GetExisting() != b.GetExisting():
		return "--existing"
	case a.GetCompleteOnly() != b.GetCompleteOnly() || a.GetRequiresSentinels() != b.GetRequiresSentinels():
		return "--complete-only or --watch"
	}
	return ""
}

// IsPartial reports whether selection can omit keys of the source.
func IsPartial(selection *hopcopyv1.Selection) bool {
	return hasKeyFilter(selection) || len(selection.GetDirectories()) > 0 || selection.GetCompleteOnly()
}

// hasKeyFilter reports whether selection can omit keys of its directories.
func hasKeyFilter(selection *hopcopyv1.Selection) bool {
	return len(selection.GetRules()) > 0 || selection.GetFileList() != nil
}
