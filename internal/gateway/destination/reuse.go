package destination

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/reuse"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// getCatalog returns the catalog of the current listing.
func (d *Destination) getCatalog(target store.Store) *reuse.Catalog {
	for {
		if catalog := d.catalog.Load(); catalog != nil {
			return catalog
		}
		d.catalog.CompareAndSwap(nil, reuse.NewCatalog(target, d.config.MemoryLimit))
	}
}

// copyObject publishes an object with the content of its origin.
func (d *Destination) copyObject(ctx context.Context, target store.Store, pass *wire.Pass,
	encoded *wire.CopyObjectRequest, reply *wire.DestinationReply,
) error {
	request, entry, err := decodeCopyRequest(encoded)
	if err != nil {
		return outcome.WithClass(outcome.Fatal, err)
	}
	if err := d.checkPublication(ctx, pass, request.Source.Key); err != nil {
		return err
	}
	supplierIndex := entry.Origins[0].SupplierNumber - 1
	if supplierIndex >= 0 {
		request.OriginKey = entry.Key
		if request.Supplier, err = d.suppliers.openSupplier(supplierIndex); errors.Is(err, reuse.ErrOriginUnusable) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		if err := d.checkSentinelAfterLoss(request.Source.Key); err != nil {
			return err
		}
		request := request
		request.StoresMD5 = storeurl.GetFeatures(
			d.config.Assignment.GetSpec().GetDestinations()[d.config.Index].GetUrl(),
		).StoresMD5
		isForced := entry.MayReplace() || request.Attributes.MayDisplaceProvenance()
		if needsIntent(writer, entry.Object, isForced, false) || needsIntent(writer, entry.Object, false, true) {
			attributesHash := request.Attributes.HashForCopy(entry.Object)
			request.Guard = d.buildUploadGuard(entry.Object, attributesHash, pass.GetStartUnixNanos())
		}
		condition := &wire.PublishCondition{
			IsFromCopy:          entry.IsFromCopy,
			ReplaceableVersions: map[uint32][]byte{uint32(d.config.Index): []byte(entry.Decisions[0].Version)},
		}
		published := publication{&request.Source, &request.KeepsExisting, &request.ReplaceableVersion, &request.IsEdited}
		if err := d.applyCondition(ctx, pass, condition, published); err != nil {
			return err
		}
		version, err := d.copier.CopyObject(ctx, target, writer, request)
		switch {
		case err == nil:
			reply.Versions = [][]byte{[]byte(version)}
		case errors.Is(err, reuse.ErrSupplierDown):
			d.suppliers.recordFailure(supplierIndex)
			return nil
		case errors.Is(err, reuse.ErrOriginUnusable):
			return nil
		case errors.Is(err, store.ErrIncomplete):
			// A repeated call stages the lost parts, or finds the object that a concurrent call has published.
			return outcome.WithClass(outcome.Rejected, err)
		}
		return err
	})
}

func decodeCopyRequest(encoded *wire.CopyObjectRequest) (reuse.Request, *manifest.Entry, error) {
	segment, err := manifest.DecodeSegment(encoded.GetSegment())
	if err != nil {
		return reuse.Request{}, nil, err
	}
	if len(segment.Entries) != 1 || segment.Entries[0].GetMask(decision.Reuse) != 1 || len(encoded.Attributes)%2 != 0 {
		return reuse.Request{}, nil, fmt.Errorf("a copy request has %d entries and %d attribute strings, expected "+
			"one entry with an origin, and pairs", len(segment.Entries), len(encoded.Attributes))
	}
	entry := &segment.Entries[0]
	request := reuse.Request{
		Source: entry.Object, Attributes: store.Attributes{}, Checksum: entry.Checksum, OriginKey: entry.Origins[0].Key,
		MD5: []byte(entry.ListedMD5),
	}
	for pair := range slices.Chunk(encoded.Attributes, 2) {
		request.Attributes[string(pair[0])] = string(pair[1])
	}
	return request, entry, nil
}
