package selection

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// CompileDestination returns the matcher of a destination's own rules, which apply after those of the job.
func CompileDestination(destination *hopcopyv1.Location) (*Matcher, error) {
	return Compile(&hopcopyv1.Selection{Rules: destination.GetRules()})
}

// ComputeID returns a hash of the rules and the file list that apply to destination, or "" if there are none.
func ComputeID(selection *hopcopyv1.Selection, destination *hopcopyv1.Location) string {
	if !hasKeyFilter(selection) && len(destination.GetRules()) == 0 {
		return ""
	}
	text := fmt.Appendf(nil, "%x", selection.GetFileList().GetId())
	for _, rules := range [][]*hopcopyv1.FilterRule{selection.GetRules(), destination.GetRules()} {
		text = appendRules(append(text, '\n'), rules)
	}
	digest := checksum.HashObject(text)
	return hex.EncodeToString(digest[:8])
}

func appendRules(text []byte, rules []*hopcopyv1.FilterRule) []byte {
	for _, rule := range rules {
		text = fmt.Appendf(text, "%t %q", rule.GetExclude(), rule.GetGlob())
	}
	return text
}

// CheckDestinationRules follows the last AddVerdict. It returns an error if a rule cannot be what the user
// intended. Unlike BuildReport, it accepts rules that select no key, and reports that in isEmpty.
func (t *MatchCounter) CheckDestinationRules() (isEmpty bool, err error) {
	if t.isPartial {
		return false, nil
	}
	counts := t.sumCounts()
	return counts[selectedCounter] == 0, wrapMistake(t.checkGlobs(counts))
}

// CountRuleMatches follows the last AddVerdict, and returns the number of keys that each rule was the first
// to match. It returns nil if the keys before the checkpoint were not counted.
func (t *MatchCounter) CountRuleMatches() []int64 {
	if t.isPartial {
		return nil
	}
	return t.sumCounts()[firstRuleCounter:t.getFirstPublishLastCounter()]
}

// maxMinAge keeps Selection.MinAgeSeconds within a time.Duration.
const maxMinAge = 100 * 365 * 24 * time.Hour

// ValidateDelivery checks the destinations' rules, and the options that decide what a job delivers and deletes.
func ValidateDelivery(spec *hopcopyv1.JobSpec) error {
	selected := spec.GetSelection()
	_, hasDirectorySource := storeurl.GetDirectory(spec.GetSource().GetUrl())
	switch seconds := selected.GetMinAgeSeconds(); {
	case len(spec.GetSource().GetRules()) > 0:
		return errors.New("source.rules is set; only a destination has its own rules")
	case math.IsNaN(seconds) || seconds < 0 || seconds > maxMinAge.Seconds():
		return fmt.Errorf("--min-age is %v seconds, expected between zero and 100 years", seconds)
	case selected.GetCompleteOnly() && len(selected.GetPublishLast()) == 0:
		return errors.New("--complete-only and --watch need --publish-last, which names the sentinel of a complete directory")
	case selected.GetRequiresSentinels() && (!selected.GetCompleteOnly() || len(selected.GetDirectories()) == 0):
		return errors.New("selection.requires_sentinels needs complete_only and directories")
	case selected.GetDeleteRemoved() && selected.GetFileList() != nil:
		return errors.New("--delete needs a complete listing, and cannot be combined with --files-from")
	case selected.GetDeleteExcluded() && !selected.GetDeleteRemoved():
		return errors.New("--delete-excluded needs --delete")
	case selected.RestoresArchives() && selected.GetSkipArchived():
		return errors.New("selection.restore_tier and skip_archived exclude each other")
	case selected.GetConfirmMounts() && (!selected.GetDeleteRemoved() || !hasDirectorySource):
		return errors.New("--confirm-mounts needs --delete, and a source that is a directory")
	}
	// A filter of the largest size takes about half a second of CPU time.
	filterErrors := make([]error, len(spec.GetDestinations()))
	var validations sync.WaitGroup
	for index, destination := range spec.GetDestinations() {
		validations.Go(func() {
			if err := ValidateFilter(destination.GetRules()); err != nil {
				filterErrors[index] = fmt.Errorf("the filter of %s: %w", spec.FormatDestination(index), err)
			}
		})
	}
	validations.Wait()
	return cmp.Or(filterErrors...)
}

// ValidateFilter checks the size of rules, as that of their shortest file, before it compiles them.
func ValidateFilter(rules []*hopcopyv1.FilterRule) error {
	size := -len("\n")
	for _, rule := range rules {
		size += len("+ \n") + len(rule.GetGlob())
	}
	if size > maxFilterBytes {
		return fmt.Errorf("its rules have %d bytes, expected at most %d", size, maxFilterBytes)
	}
	return Validate(&hopcopyv1.Selection{Rules: rules})
}

// FindDestinationRange returns the job's directories without those that the filter of a destination excludes, whose
// names its partner must not see. A job that deletes the excluded copies needs those too. spec is valid.
func FindDestinationRange(spec *hopcopyv1.JobSpec, destinationIndex int) Directories {
	if spec.GetSelection().GetDeleteExcluded() {
		return GetDirectories(spec.GetSelection())
	}
	return FindIncludedDirectories(spec, destinationIndex)
}

// FindIncludedDirectories returns the job's directories without those that the filter of a destination excludes.
func FindIncludedDirectories(spec *hopcopyv1.JobSpec, destinationIndex int) Directories {
	directories := GetDirectories(spec.GetSelection())
	if directories.IsWholeRoot() {
		return directories
	}
	matcher, err := CompileDestination(spec.GetDestinations()[destinationIndex])
	return slices.DeleteFunc(slices.Clone(directories),
		func(prefix string) bool { return err == nil && !matcher.IsIncluded(prefix, true) })
}
