package compare

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/plan/forecast"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxSampledBatchCount is how far the source is listed ahead for a sample. It corresponds to the first inventory page.
const maxSampledBatchCount = firstPageLimit / batchEntryCount

func buildSampledObject(size units.Bytes, hashes fingerprint) *wire.SampledObject {
	return &wire.SampledObject{Identity: hashes.identity, Provenance: uint32(hashes.provenance), Size: int64(size)}
}

// sampleBatches passes batches on, and calls EmitSample after the last one unless there are more than
// maxSampledBatchCount.
func (c *Config) sampleBatches(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	return pipeline.Prefetch(func(ctx context.Context, emit func([]manifest.Entry) error) error {
		var objects []*wire.SampledObject
		counter := manifest.NewDemandCounter(c.Layout, len(c.Destinations))
		batchCount := 0
		err := batches(ctx, func(entries []manifest.Entry) error {
			batchCount++
			for i := 0; i < len(entries) && batchCount <= maxSampledBatchCount; i++ {
				if entry := &entries[i]; entry.GetMask(decision.Inspect) != 0 && !isAwaitingSentinel(entry) {
					objects = append(objects, buildSampledObject(entry.Size, computeFingerprint(c.Salt, &entry.Object, entry.Version)))
					counter.AddObject(entry.Object, decision.Send)
				}
			}
			return emit(entries)
		})
		if err == nil && batchCount <= maxSampledBatchCount && c.Cursor.HasAllKeys() {
			sample := forecast.SelectSample(objects)
			sample.Salt = c.Salt
			sample.SourceDemand = counter.ComputeTotal()
			c.EmitSample(sample)
		}
		return err
	}, maxSampledBatchCount)
}

// BuildFirstRequest returns the first ListInventory request of a listing.
func BuildFirstRequest(salt uint64, startAfter []byte) *wire.ListInventoryRequest {
	return &wire.ListInventoryRequest{StartAfter: startAfter, Limit: firstPageLimit, Salt: salt}
}

// GetSample returns a sample of the destination if the last page of ListInventory for salt held all selected keys, and
// otherwise nil.
func (r *InventoryServer) GetSample(salt uint64) *wire.StoreSample {
	scan, release := r.scans.Acquire(salt)
	defer release()
	if scan.lastPage == nil || scan.nextRequest != nil || string(scan.lastRequest.StartAfter) != r.policy.StartAfter ||
		len(scan.lastRequest.LastKey) > 0 {
		return nil
	}
	objects := make([]*wire.SampledObject, len(scan.firstSizes))
	for i, size := range scan.firstSizes {
		objects[i] = buildSampledObject(size, decodeFingerprint(scan.lastPage.Fingerprints[i*fingerprintSize:]))
	}
	sample := forecast.SelectSample(objects)
	sample.Salt = salt
	return sample
}
