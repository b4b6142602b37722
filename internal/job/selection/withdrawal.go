package selection

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
)

// A Withdrawal holds the rules of a job for which RecordsWithdrawal holds. Until the next such job, no job may select a
// key at that destination that they exclude. See journal/withdrawn-keys.md.
type Withdrawal struct {
	JobID string    `json:"job_id"`
	Time  time.Time `json:"time"`
	// JobRules and DestinationRules hold results of hashRule, because the partner can read them.
	JobRules         []string `json:"job_rules"`
	DestinationRules []string `json:"destination_rules"`
	// IsUnreadable means that the record exists, and that no other field is known.
	IsUnreadable bool `json:"-"`
	// globsByHash is nil in a decoded record.
	globsByHash map[string]string
}

const (
	ruleHashSize   = 8
	includeAllHash = "+all"
	excludeAllHash = "-all"
)

// RecordsWithdrawal reports whether the job of spec replaces the Withdrawal of its destination at destinationIndex.
func RecordsWithdrawal(spec *hopcopyv1.JobSpec, destinationIndex int) bool {
	return !spec.GetDryRun() &&
		(spec.GetSelection().GetDeleteExcluded() || spec.GetDestinations()[destinationIndex].GetResendsWithdrawn())
}

// NewWithdrawal returns the record of a job with the valid spec.
func NewWithdrawal(jobID string, recordTime time.Time, spec *hopcopyv1.JobSpec, destinationIndex int) *Withdrawal {
	w := &Withdrawal{JobID: jobID, Time: recordTime, globsByHash: map[string]string{}}
	hashRules := func(rules []*hopcopyv1.FilterRule) (hashes []string) {
		for _, filter := range rules {
			hash := hashRule(jobID, filter)
			hashes, w.globsByHash[hash] = append(hashes, hash), filter.GetGlob()
		}
		return hashes
	}
	w.JobRules = hashRules(spec.GetSelection().GetRules())
	w.DestinationRules = hashRules(spec.GetDestinations()[destinationIndex].GetRules())
	return w
}

func isCatchAllGlob(pattern string) bool {
	return pattern == "*" || pattern == "**" || pattern == "/**"
}

// hashRule returns the rule's sign, followed by a hash of salt and its glob.
func hashRule(salt string, filter *hopcopyv1.FilterRule) string {
	sign := "+"
	if filter.GetExclude() {
		sign = "-"
	}
	if isCatchAllGlob(filter.GetGlob()) {
		return sign + "all"
	}
	digest := checksum.HashObject([]byte(salt + " " + filter.GetGlob()))
	return sign + hex.EncodeToString(digest[:ruleHashSize])
}

// CheckJob returns a MistakeError unless the rules of spec provably select, at the destination at destinationIndex, no
// key that w excludes. If one of the two roots is below the other, rootPrefix is its path there, with a trailing "/".
func (w *Withdrawal) CheckJob(spec *hopcopyv1.JobSpec, destinationIndex int, rootPrefix string) error {
	if w == nil || spec.GetDestinations()[destinationIndex].GetResendsWithdrawn() || spec.GetVerification() != nil {
		return nil
	}
	return w.CheckRules(spec, destinationIndex, rootPrefix)
}

// CheckRules is CheckJob that ignores ResendsWithdrawn, which does not override a withdrawal that follows the job.
func (w *Withdrawal) CheckRules(spec *hopcopyv1.JobSpec, destinationIndex int, rootPrefix string) error {
	destination := spec.GetDestinations()[destinationIndex]
	name := cmp.Or(destination.GetPartner(), fmt.Sprint(destinationIndex+1))
	override := "to send what it has excluded, run cp once with --resend-withdrawn " + name
	if w.IsUnreadable {
		return wrapMistake(fmt.Errorf("the record of a withdrawal is unreadable; check this job's filter, and, %s", override))
	}
	ownLists := [][]*hopcopyv1.FilterRule{destination.GetRules(), spec.GetSelection().GetRules()}
	for index, recorded := range [][]string{w.DestinationRules, w.JobRules} {
		difference := w.findWidening(recorded, ownLists[index], rootPrefix)
		if difference == "" || w.findWidening(recorded, ownLists[1-index], rootPrefix) == "" {
			continue
		}
		advice := "use that job's rules"
		if rootPrefix != "" {
			advice = "use that job's root and rules, with --directory"
		}
		return wrapMistake(fmt.Errorf("this job could send keys that were withdrawn from %s: %s; %s, or, %s",
			spec.FormatDestination(destinationIndex), difference, advice, override))
	}
	return nil
}

// findWidening returns why rules may select a key that recorded excludes, or "". Each include rule must be one of
// recorded, or be covered by a catch-all there, and must follow all exclude rules that precede it there.
func (w *Withdrawal) findWidening(recorded []string, rules []*hopcopyv1.FilterRule, rootPrefix string) string {
	if len(recorded) == 0 || strings.HasPrefix(recorded[len(recorded)-1], "-") {
		recorded = append(slices.Clip(recorded), includeAllHash)
	}
	if len(rules) == 0 || rules[len(rules)-1].GetExclude() {
		rules = append(slices.Clip(rules), &hopcopyv1.FilterRule{Glob: "**"})
	}
	isExcluded, isIncluded := map[string]bool{}, map[string]bool{}
	next := 0 // The first exclude rule of recorded that rules has lacked so far.
	for _, filter := range rules {
		for ; next < len(recorded) && (strings.HasPrefix(recorded[next], "+") || isExcluded[recorded[next]]); next++ {
			isIncluded[recorded[next]] = true
		}
		hash := hashRule(w.JobID, filter)
		isComparable := rootPrefix == "" || hash == includeAllHash || isIndependentOfRoot(filter, rootPrefix)
		switch {
		case hash == excludeAllHash || isIncluded[includeAllHash]:
			return ""
		case filter.GetExclude():
			isExcluded[hash] = isComparable
		case isComparable && isIncluded[hash]:
		case next == len(recorded) || recorded[next] == excludeAllHash:
			return fmt.Sprintf("it includes %s, which job %s did not", quoteGlob(filter.GetGlob()), w.JobID)
		case w.globsByHash != nil:
			return fmt.Sprintf("job %s excluded %s", w.JobID, quoteGlob(w.globsByHash[recorded[next]]))
		default:
			return fmt.Sprintf("it lacks exclude rule %d of job %s", next+1, w.JobID)
		}
	}
	return ""
}

// isIndependentOfRoot reports whether filter matches a key exactly if it matches that key with rootPrefix.
func isIndependentOfRoot(filter *hopcopyv1.FilterRule, rootPrefix string) bool {
	pattern := filter.GetGlob()
	if strings.Contains(strings.TrimSuffix(pattern, "/"), "/") || strings.Contains(pattern, "**") {
		return false
	}
	compiled, err := compileGlob(pattern, "", true)
	return err == nil && !compiled.matchesKey(rootPrefix)
}
