package compare

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Before its marker, a destination requires the object of each selected receipt of a copy from the job's source.
// A listing tells it the exceptions: the deferred keys, which are not required, and the unchanged keys that this rule
// does not cover. The listing and the segment tasks also tell it the failed keys.

// recordExpectations sends each destination its exceptions among the entries of output.
func (c *Config) recordExpectations(ctx context.Context, output manifest.Output) error {
	if c.IsDryRun || c.options.DeliversOnce {
		return nil
	}
	for index, destination := range c.Destinations {
		entries, failed := c.selectExpectations(output.Entries, index)
		if err := RecordFailedKeys(ctx, destination, failed); err != nil {
			return err
		}
		if len(entries) == 0 {
			continue
		}
		err := destination.RecordExpectations(ctx, &wire.RecordExpectationsRequest{
			SegmentIndex: output.Index, Segment: manifest.EncodeEntries(entries),
		})
		if err != nil {
			return fmt.Errorf("record the unchanged and deferred keys of segment %d: %w", output.Index, err)
		}
	}
	return nil
}

// selectExpectations returns the deferred or unchanged keys to record, and the failed ones. It omits their causes.
func (c *Config) selectExpectations(entries []manifest.Entry, index int) (expected, failed []manifest.Entry) {
	for i := range entries {
		decided := entries[i].Decisions[index]
		buildEntry := func() manifest.Entry {
			return manifest.BuildKeyEntry(entries[i].Key, 0, decision.Decision{Action: decided.Action, Reason: decided.Reason})
		}
		isUnchanged := entries[i].Role != manifest.RoleAbsent &&
			(decided.Action == decision.Keep || decided.Action == decision.Check)
		switch {
		case decided.Action == decision.Fail:
			failed = append(failed, buildEntry())
		case decided.Action == decision.Defer && !decided.IsNew,
			isUnchanged && (c.FileList != nil || decided.Reason == decision.UnattributedCopy):
			expected = append(expected, buildEntry())
		}
	}
	return expected, failed
}

// RecordFailedKeys tells destination that the pass does not count the earlier copies of entries.
// One with decision.SourceFailure also covers the keys below it.
func RecordFailedKeys(ctx context.Context, destination Destination, entries []manifest.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	err := destination.RecordExpectations(ctx, &wire.RecordExpectationsRequest{
		Segment: manifest.EncodeEntries(entries), HasFailedKeys: true,
	})
	if err != nil {
		return fmt.Errorf("record the failed keys from %q on: %w", entries[0].Key, err)
	}
	return nil
}
