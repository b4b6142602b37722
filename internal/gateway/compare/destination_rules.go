package compare

import (
	"context"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// A destinationFilter applies the own rules of one destination.
type destinationFilter struct {
	destinationIndex int
	counter          *selection.MatchCounter
}

func (c *Config) compileDestinationRules(spec *hopcopyv1.JobSpec) error {
	c.filters = nil
	for index, destination := range spec.GetDestinations() {
		if len(destination.GetRules()) == 0 {
			continue
		}
		matcher, err := selection.CompileDestination(destination)
		if err != nil {
			return err
		}
		own := &hopcopyv1.Selection{
			Rules:             destination.GetRules(),
			WrittenSourcePath: spec.GetSelection().GetWrittenSourcePath(),
		}
		counter := selection.NewMatchCounter(own, matcher, spec.GetSource().GetUrl())
		c.filters = append(c.filters, destinationFilter{index, counter})
	}
	return nil
}

// applyDestinationRules omits each entry at the destinations whose rules exclude it, and drops the entries that no destination gets, except
// for sentinels.
func (c *Config) applyDestinationRules(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	if len(c.filters) == 0 {
		return batches
	}
	// A batch has one verdict for each entry and filter, in that order.
	classified := pipeline.Map(batches, prefetchedBatchCount, func(_ context.Context, entries []manifest.Entry,
	) (classifiedBatch, error) {
		verdicts := make([]selection.Verdict, 0, len(entries)*len(c.filters))
		for i := range entries {
			for _, filter := range c.filters {
				var verdict selection.Verdict
				if entries[i].Decisions[filter.destinationIndex].Action != decision.Omit {
					verdict = classifyEntry(filter.counter, &entries[i], false)
				}
				if !verdict.IsIncluded {
					entries[i].Decisions[filter.destinationIndex] = decision.Decision{Action: decision.Omit}
				}
				verdicts = append(verdicts, verdict)
			}
		}
		return classifiedBatch{entries, verdicts}, nil
	})
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		err := classified(ctx, func(batch classifiedBatch) error {
			return emit(c.countDestinationVerdicts(batch))
		})
		if err != nil {
			return err
		}
		return c.checkDestinationRules()
	}
}

// countDestinationVerdicts returns the entries of batch that the listing keeps.
func (c *Config) countDestinationVerdicts(batch classifiedBatch) []manifest.Entry {
	kept := batch.entries[:0]
	for i := range batch.entries {
		entry := &batch.entries[i]
		isListed := entry.IsSelected() || c.isMatchedSentinel(entry.Key)
		for j, filter := range c.filters {
			filter.counter.AddVerdict(entry.Key, batch.verdicts[i*len(c.filters)+j], isListed)
		}
		if isListed {
			kept = append(kept, *entry)
		}
	}
	return kept
}

func (c *Config) checkDestinationRules() error {
	for _, filter := range c.filters {
		number := filter.destinationIndex + 1
		isEmpty, err := filter.counter.CheckDestinationRules()
		if err != nil {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("the filter of destination %d: %w", number, err))
		}
		if isEmpty && c.Warn != nil {
			c.Warn(fmt.Sprintf("the filter of destination %d selects no key", number))
		}
	}
	return nil
}

// listCounters returns the job's counter and those of the destinations, in the order of a checkpoint's counts.
func (c *Config) listCounters() (counters []*selection.MatchCounter) {
	if c.MatchCounter != nil {
		counters = append(counters, c.MatchCounter)
	}
	for _, filter := range c.filters {
		counters = append(counters, filter.counter)
	}
	return counters
}

// BuildSelectionReport follows Run. It returns nil if the job has no selection, or if some keys were not counted.
func (c *Config) BuildSelectionReport() (report *hopcopyv1.SelectionReport, err error) {
	if c.MatchCounter != nil {
		if report, err = c.MatchCounter.BuildReport(); report == nil || err != nil {
			return nil, err
		}
	} else if len(c.filters) > 0 {
		report = &hopcopyv1.SelectionReport{}
	}
	for _, filter := range c.filters {
		report.RuleMatchCounts = slices.Concat(report.RuleMatchCounts, filter.counter.CountRuleMatches())
	}
	return report, nil
}
