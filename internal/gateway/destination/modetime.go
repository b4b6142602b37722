package destination

import (
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// setModeAndTime gives the adopted copies in an encoded segment the mode and modification time of their source.
func (d *Destination) setModeAndTime(
	ctx context.Context, target store.Store, encoded []byte, reply *wire.DestinationReply,
) error {
	segment, err := manifest.DecodeSegment(encoded)
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		updater, isSupported := writer.(store.ModeTimeWriter)
		if !isSupported {
			return outcome.WithClass(outcome.Fatal, errors.New("the store reports file modes but cannot set them"))
		}
		applyUpdates := func(entries []manifest.Entry) ([]store.PutResult, error) {
			updates, err := d.getInventoryServer(target).PrepareUpdates(ctx, entries)
			if err != nil {
				return nil, err
			}
			return updater.SetModeAndTime(ctx, updates)
		}
		results, err := applyUpdates(segment.Entries)
		if err != nil {
			return err
		}
		// The update or replacement of one hard link changes the version of the others.
		for i := range results {
			if errors.Is(results[i].Err, store.ErrChanged) {
				retried, err := applyUpdates(segment.Entries[i : i+1])
				if err != nil {
					return err
				}
				results[i] = retried[0]
			}
			if err := d.resolveMissingCopy(ctx, target, &segment.Entries[i], &results[i]); err != nil {
				return err
			}
		}
		return encodeResults(results, reply)
	})
}

// resolveMissingCopy handles an update that has failed because the adopted copy was removed after its comparison.
// A copy that was delivered once keeps its adopted version. Any other is a loss, which another pass repairs.
func (d *Destination) resolveMissingCopy(
	ctx context.Context, target store.Store, entry *manifest.Entry, result *store.PutResult,
) error {
	if !errors.Is(result.Err, store.ErrChanged) {
		return nil
	}
	if _, err := target.Stat(ctx, entry.Key); !errors.Is(err, store.ErrNotFound) {
		return nil
	}
	if !d.policy.DeliversOnce {
		return describeLoss(entry.Key)
	}
	*result = store.PutResult{Version: entry.Decisions[0].Version}
	return nil
}
