package destination

import (
	"context"
	"errors"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// setModeAndTime gives the adopted copies in an encoded segment the mode and modification time of their source.
func (d *Destination) setModeAndTime(ctx context.Context, target store.Store, encoded []byte, reply *hopcopyv1.DestinationReply) error {
	segment, err := manifest.DecodeSegment(encoded)
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	for i := range segment.Entries {
		if entry := &segment.Entries[i]; entry.AdoptMask != 1<<d.config.Index {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("%q has adopt mask %b, expected destination %d", entry.Key, entry.AdoptMask, d.config.Index))
		}
	}
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		updater, isSupported := writer.(store.ModeTimeWriter)
		if !isSupported {
			return outcome.WithClass(outcome.Fatal, errors.New("the store reports file modes but cannot set them"))
		}
		updates, err := d.getResponder(target).PrepareUpdates(ctx, segment.Entries, d.config.Index)
		if err != nil {
			return err
		}
		results, err := updater.SetModeAndTime(ctx, updates)
		if err != nil {
			return err
		}
		return encodeResults(results, reply)
	})
}
