package compare

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// A ruleSet is the globs of the job, or the own rules of one destination.
type ruleSet struct {
	*selection.MatchCounter
	// destinationIndex is allDestinations for the job's globs.
	destinationIndex int
}

const allDestinations = -1

// Rules holds the compiled globs of a job. It is immutable, so list tasks share it.
type Rules struct {
	spec    *hopcopyv1.JobSpec
	matcher *selection.Matcher
	// destinationMatchers holds the own rules of each destination.
	destinationMatchers []*selection.Matcher
	// ruleSets have counted nothing. They are in the order of a checkpoint's counts.
	ruleSets []ruleSet
}

// CompileRules returns an error for an invalid glob.
func CompileRules(spec *hopcopyv1.JobSpec) (*Rules, error) {
	selected, sourceURL := spec.GetSelection(), spec.GetSource().GetUrl()
	matcher, err := selection.Compile(selected)
	if err != nil {
		return nil, err
	}
	r := &Rules{spec: spec, matcher: matcher}
	if selection.IsPartial(selected) || selected.GetChecksumList() != nil || len(selected.GetPublishLast()) > 0 {
		r.ruleSets = []ruleSet{{selection.NewMatchCounter(selected, matcher, sourceURL), allDestinations}}
	}
	for index, destination := range spec.GetDestinations() {
		matcher, err := selection.Compile(
			&hopcopyv1.Selection{Rules: destination.GetRules(), FileList: selected.GetFileList()},
		)
		if err != nil {
			return nil, err
		}
		r.destinationMatchers = append(r.destinationMatchers, matcher)
		if len(destination.GetRules()) > 0 {
			own := &hopcopyv1.Selection{Rules: destination.GetRules(), WrittenSourcePath: selected.GetWrittenSourcePath()}
			r.ruleSets = append(r.ruleSets, ruleSet{selection.NewMatchCounter(own, matcher, sourceURL), index})
		}
	}
	return r, nil
}

// createRuleSets gives the task its own counters, which start at those of Checkpoint.
func (c *Config) createRuleSets(rules *Rules) {
	c.ruleSets = nil
	for _, shared := range rules.ruleSets {
		c.ruleSets = append(c.ruleSets, ruleSet{shared.CloneEmpty(), shared.destinationIndex})
	}
	if c.Checkpoint.GetSegmentCount() > 0 {
		selection.AddCounts(c.listCounters(), c.Checkpoint.GetSelectionCounts())
	}
}

func (c *Config) listCounters() (counters []*selection.MatchCounter) {
	for _, rules := range c.ruleSets {
		counters = append(counters, rules.MatchCounter)
	}
	return counters
}

// applyRules omits each entry at the destinations whose rules exclude it. It drops the entries that no destination gets,
// except for sentinels.
func (c *Config) applyRules(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	if len(c.ruleSets) == 0 {
		return batches
	}
	type classifiedBatch struct {
		entries []manifest.Entry
		// verdicts has one element for each entry and rule set, in that order.
		verdicts []selection.Verdict
	}
	// A glob takes microseconds per key, which is longer than listing it, so batches are classified concurrently.
	classified := pipeline.Map(
		batches,
		c.scaleWindow(prefetchedBatchCount),
		func(_ context.Context, entries []manifest.Entry,
		) (classifiedBatch, error) {
			verdicts := make([]selection.Verdict, 0, len(entries)*len(c.ruleSets))
			for i := range entries {
				for _, rules := range c.ruleSets {
					verdicts = append(verdicts, rules.classifyEntry(&entries[i]))
				}
			}
			return classifiedBatch{entries, verdicts}, nil
		},
	)
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		return classified(ctx, func(batch classifiedBatch) error {
			kept := batch.entries[:0]
			for i := range batch.entries {
				entry := &batch.entries[i]
				isKept := entry.IsSelected() || !entry.IsMissing && c.isMatchedSentinel(entry.Key)
				for j, rules := range c.ruleSets {
					rules.AddVerdict(entry.Key, batch.verdicts[i*len(c.ruleSets)+j], isKept)
				}
				if isKept {
					kept = append(kept, *entry)
				}
			}
			return emit(kept)
		})
	}
}

// classifyEntry omits entry where the rules exclude it. They include a failed entry that may be a directory if they may
// include a key below it, because those keys would otherwise count as removed.
func (r ruleSet) classifyEntry(entry *manifest.Entry) (verdict selection.Verdict) {
	mask, isChecked := entry.SelectMask(decision.Selecting), len(entry.ListedDigests) > 0
	if r.destinationIndex != allDestinations {
		mask, isChecked = mask&(1<<r.destinationIndex), false
	}
	if mask == 0 {
		return verdict
	}
	isFailedDirectory := entry.HasReason(decision.SourceFailure) && strings.HasSuffix(entry.Key, "/")
	verdict = r.ClassifyKey(entry.Key, isFailedDirectory, isChecked)
	if entry.HasUnknownKind && !isFailedDirectory && !verdict.IsIncluded {
		if subtreeVerdict := r.ClassifyKey(entry.Key+"/", true, isChecked); subtreeVerdict.IsIncluded {
			return subtreeVerdict
		}
	}
	if !verdict.IsIncluded {
		if entry.SetDecisions(mask, decision.Decision{Action: decision.Omit}); r.destinationIndex == allDestinations {
			entry.ListedDigests = nil
		}
	}
	return verdict
}

func (c *Config) checkDestinationRules() error {
	for _, rules := range c.ruleSets {
		if rules.destinationIndex == allDestinations {
			continue
		}
		name := c.spec.FormatDestination(rules.destinationIndex)
		if isEmpty, err := rules.CheckDestinationRules(); err != nil {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("the filter of %s: %w", name, err))
		} else if isEmpty {
			c.warnOnce(name, "the filter of %s selects no key", name)
		}
	}
	return nil
}

// BuildSelectionReport follows the whole listing. It returns nil if the job has no selection, or if some keys were not counted.
func (c *Config) BuildSelectionReport() (report *hopcopyv1.SelectionReport, err error) {
	for _, rules := range c.ruleSets {
		if rules.destinationIndex != allDestinations {
			report = cmp.Or(report, &hopcopyv1.SelectionReport{})
			report.RuleMatchCounts = slices.Concat(report.RuleMatchCounts, rules.CountRuleMatches())
		} else if report, err = rules.BuildReport(); report == nil || err != nil {
			return nil, err
		}
	}
	return report, nil
}

// hasSentinelGlobs means that the listing must reach unselected keys too, which may be sentinels to withdraw.
func (c *Config) hasSentinelGlobs() bool { return len(c.selection.GetPublishLast()) > 0 }

func (c *Config) isSentinel(key string) bool { return c.PublishLast != nil && c.PublishLast(key) }

func (c *Config) isMatchedSentinel(key string) bool {
	return c.hasSentinelGlobs() && !strings.HasSuffix(key, "/") && c.matcher.IsPublishedLast(key)
}
