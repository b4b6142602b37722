package compare

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Before its marker, a destination requires the object of each selected receipt of a copy from the job's source.
// A listing tells it the exceptions: the deferred keys, which are not required, and the unchanged keys that this rule
// does not cover. The listing and the segment tasks also tell it the failed keys.
// See journal/bug-063-copy-deleted-during-job.md.

// An ExpectationRecorder is a Destination that stores those keys.
type ExpectationRecorder interface {
	RecordExpectations(ctx context.Context, request *wire.RecordExpectationsRequest) error
}

// recordExpectations sends each destination its exceptions among the entries of output.
func (c *Config) recordExpectations(ctx context.Context, output manifest.Output) error {
	if c.IsDryRun || c.DeliversOnce {
		return nil
	}
	for index, destination := range c.Destinations {
		recorder, isRecorder := destination.(ExpectationRecorder)
		if !isRecorder {
			continue
		}
		if err := RecordFailedKeys(ctx, recorder, selectFailedKeys(output.Entries, index)); err != nil {
			return err
		}
		entries := c.selectExpectations(output.Entries, index)
		if len(entries) == 0 {
			continue
		}
		err := recorder.RecordExpectations(ctx, &wire.RecordExpectationsRequest{
			SegmentIndex: output.Index, Segment: manifest.EncodeSegment(manifest.Segment{Entries: entries}),
		})
		if err != nil {
			return fmt.Errorf("record the unchanged and deferred keys of segment %d: %w", output.Index, err)
		}
	}
	return nil
}

func (c *Config) selectExpectations(entries []manifest.Entry, destinationIndex int) (selected []manifest.Entry) {
	mask := uint32(1) << destinationIndex
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.DeferMask&mask != 0 && entry.MayReplace:
			selected = append(selected, manifest.Entry{Object: store.Object{Key: entry.Key}, OmitMask: 1, DeferMask: 1})
		case (c.FileList != nil || entry.OtherSourceMask&mask != 0) && entry.ReliesOnReceipt(destinationIndex):
			selected = append(selected, manifest.Entry{Object: store.Object{Key: entry.Key}})
		}
	}
	return selected
}

// selectFailedKeys omits the causes, which may name other destinations.
func selectFailedKeys(entries []manifest.Entry, destinationIndex int) (selected []manifest.Entry) {
	mask := uint32(1) << destinationIndex
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.Failure != "" && entry.OmitMask&mask == 0:
			selected = append(selected, manifest.Entry{Object: store.Object{Key: entry.Key}, Failure: "not listed"})
		case entry.ConflictMask&mask != 0:
			selected = append(selected, manifest.Entry{Object: store.Object{Key: entry.Key}})
		}
	}
	return selected
}

// RecordFailedKeys tells recorder that the pass does not count the earlier copies of entries.
// An entry with a Failure also covers the keys below it.
func RecordFailedKeys(ctx context.Context, recorder ExpectationRecorder, entries []manifest.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	err := recorder.RecordExpectations(ctx, &wire.RecordExpectationsRequest{
		Segment: manifest.EncodeSegment(manifest.Segment{Entries: entries}), HasFailedKeys: true,
	})
	if err != nil {
		return fmt.Errorf("record the failed keys from %q on: %w", entries[0].Key, err)
	}
	return nil
}
