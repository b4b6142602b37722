package compare

import (
	"context"
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// confirmRunGlobs lets the rest of the source show that a glob which seems mistyped in the runs of a watch's job is not.
func (c *Config) confirmRunGlobs(ctx context.Context) error {
	if !c.selection.GetRequiresSentinels() {
		return nil
	}
	for index, rules := range c.ruleSets {
		if areValid, err := rules.ConfirmGlobs(c.classifyWholeSource(ctx, index)); err != nil {
			return fmt.Errorf("list the source to check the globs: %w", err)
		} else if !areValid {
			break // The job fails with the error of that glob.
		}
	}
	return nil
}

// classifyWholeSource yields the verdicts of the rule set at index for the readable keys of all directories.
func (c *Config) classifyWholeSource(ctx context.Context, index int) iter.Seq2[selection.Verdict, error] {
	return func(yield func(selection.Verdict, error) bool) {
		spec := proto.CloneOf(c.spec)
		spec.Selection.Directories = nil
		rules, err := CompileRules(spec)
		if err != nil {
			yield(selection.Verdict{}, err)
			return
		}
		set := rules.ruleSets[index]
		for object, err := range c.Source.List(ctx, store.KeyRange{}) {
			isOmitted := err == nil && set.destinationIndex != allDestinations && !rules.matcher.IsIncluded(object.Key, false)
			if !isOmitted && !store.IsObjectError(err) && !yield(set.ClassifyKey(object.Key, false, false), err) {
				return
			}
		}
	}
}
