package reuse

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const receiptFileConcurrency = 16

// A Catalog implements Destination on the receipts of a store. It is only a cache: a receipt that it lacks costs a
// transfer, and one that is obsolete fails the version check of its sample. It is safe for concurrent use.
type Catalog struct {
	target store.Store
	index  *index[checksum.Digest]

	fileMutex concurrent.IOMutex
	// unreadNames holds the receipt files that loadFiles has listed and not read, oldest first.
	unreadNames []string
	isListed    bool
	readCount   int64
}

// NewCatalog returns a catalog without receipts.
func NewCatalog(target store.Store, memoryLimit units.Bytes) *Catalog {
	readCurrentSample := func(ctx context.Context, verified store.Object) (uint64, error) {
		current, err := statOrigin(ctx, target, verified.Key, verified.Size)
		if err != nil {
			return 0, err
		}
		if current.Version != verified.Version {
			return 0, store.ErrChanged
		}
		return readSample(ctx, target, current)
	}
	return &Catalog{target: target, index: newIndex[checksum.Digest](memoryLimit, readCurrentSample)}
}

// statOrigin returns store.ErrChanged unless key is a file of the given size that has no retrieval fee.
func statOrigin(ctx context.Context, target store.Store, key string, size units.Bytes) (store.Object, error) {
	object, err := target.Stat(ctx, key)
	if err == nil && (object.Size != size || object.Kind != store.KindFile || object.Class != store.ClassStandard) {
		err = store.ErrChanged
	}
	return object, err
}

// AddReceipt makes a large object a possible origin.
func (c *Catalog) AddReceipt(stored *receipt.Receipt) {
	if stored.Size >= manifest.MinReusedSize && stored.DestinationVersion != "" && !stored.State.IsTombstone() {
		object := store.Object{Key: stored.Key, Size: stored.Size, Version: stored.DestinationVersion}
		c.index.addObject(object, stored.Checksum)
	}
}

// MatchSizes returns the sizes of request that a receipt has, in the same order.
func (c *Catalog) MatchSizes(ctx context.Context, request *wire.MatchSizesRequest) ([]int64, error) {
	if err := ignoreUnreadable(c.loadFiles(ctx, request.GetReceiptFileLimit())); err != nil {
		return nil, err
	}
	isAbsent := func(size int64) bool { return !c.index.hasSize(units.Bytes(size)) }
	return slices.DeleteFunc(slices.Clone(request.GetSizes()), isAbsent), nil
}

// loadFiles adds the receipts of the newest fileLimit files, which the inventory may not have reached or may skip.
func (c *Catalog) loadFiles(ctx context.Context, fileLimit int64) error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	if !c.isListed {
		c.unreadNames = nil
		err := receipt.ListFiles(c.target)(ctx, func(name string) error {
			c.unreadNames = append(c.unreadNames, name)
			return nil
		})
		c.isListed = err == nil
		if err != nil {
			return err
		}
	}
	keptCount := len(c.unreadNames) - int(min(max(fileLimit-c.readCount, 0), int64(len(c.unreadNames))))
	names := c.unreadNames[keptCount:]
	c.unreadNames = c.unreadNames[:keptCount]
	c.readCount += int64(len(names))
	return pipeline.VisitIndexes(ctx, len(names), receiptFileConcurrency, func(ctx context.Context, i int) error {
		encoded, err := c.target.ReadMetadata(ctx, names[i])
		receipts, _ := receipt.Decode(encoded) // A missing or corrupt file has no origin.
		for index := range receipts {
			c.AddReceipt(&receipts[index])
		}
		return ignoreUnreadable(err)
	})
}

// MatchSample returns objects that still have the version of their receipt, and the requested size and sample.
func (c *Catalog) MatchSample(ctx context.Context, request *wire.MatchSampleRequest) ([]*wire.VerifiedObject, error) {
	key := string(request.GetKey())
	// Deletions wait for the reuse, so a key whose name only a deletion frees must be sent.
	if c.target.CheckObject(store.Object{Key: key, Size: units.Bytes(request.GetSize())}) != nil {
		return nil, nil
	}
	matches, err := c.index.startLookup(key, units.Bytes(request.GetSize())).findMatches(ctx, request.GetSample())
	var objects []*wire.VerifiedObject
	for _, match := range matches {
		if !strings.EqualFold(norm.NFC.String(match.Key), norm.NFC.String(key)) { // A file system may fold the two.
			objects = append(objects, &wire.VerifiedObject{Key: []byte(match.Key), Checksum: match.state[:]})
		}
	}
	return objects, err
}
