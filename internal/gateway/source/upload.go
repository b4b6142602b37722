package source

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/source/rangecheck"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An upload sends the parts of one entry in one round.
type upload struct {
	store.Upload
	sender     *chunkSender
	entryIndex int
	role       manifest.Role
	// openCounts holds, per destination, the unacknowledged parts, plus one until all parts are dispatched.
	// It never reaches zero after an error.
	openCounts []atomic.Int64
	// digests holds the pinned digest of each part in the round's range, or zero if the part has not been read.
	digests []checksum.Digest
	// check is nil unless the source is a store.BlockReader.
	check *rangecheck.Check
	// attributes is set before the completion, if a directory needs the modification time in them.
	attributes atomic.Pointer[store.Attributes]
	// md5 is set before the completion, if a destination stores it.
	md5 atomic.Pointer[[]byte]
}

// startUpload starts the deliveries of the entry's parts that are not staged.
func (s *chunkSender) startUpload(ctx, dispatchCtx context.Context, entryIndex int, staged compare.StagedParts) error {
	entry := &s.tracker.entries[entryIndex]
	start := entry.Offset
	length := entry.Length
	partSize := s.source.layout.PartSize(entry.Size)
	u := &upload{
		Upload: store.Upload{Source: entry.Object, PartSize: partSize},
		sender: s, entryIndex: entryIndex, role: entry.Role,
		openCounts: make([]atomic.Int64, len(s.source.destinations)),
		digests:    make([]checksum.Digest, (length+partSize-1)/partSize),
	}
	if source, isSupported := s.stores.source.(store.BlockReader); isSupported {
		directory := manifest.FormatJobDirectory(s.source.config.JobID) + "/ranges"
		u.check = rangecheck.New(ctx, source, u.Upload, s.stores.work, directory)
	}
	u.addOpenCounts(ctx, s.tracker.getPendingMask(entryIndex), 1)
	readsSource := false
	for partIndex := range u.digests {
		offset := start + units.Bytes(partIndex)*partSize
		mask := s.tracker.getPendingMask(entryIndex) &^ staged.GetMask(entryIndex, offset)
		if mask == 0 {
			continue
		}
		readsSource = true
		u.addOpenCounts(ctx, mask, 1)
		if err := u.startPart(ctx, dispatchCtx, offset, mask, &u.digests[partIndex]); err != nil {
			return err
		}
	}
	if !readsSource && entry.Role != manifest.RoleRange {
		// All parts are staged, perhaps since before a pause.
		if _, err := s.stores.source.Stat(dispatchCtx, entry.Key); err != nil {
			s.tracker.recordError(entryIndex, s.tracker.getPendingMask(entryIndex), err)
			return nil
		}
	}
	u.addOpenCounts(ctx, s.tracker.getPendingMask(entryIndex), -1)
	return nil
}

func (u *upload) startPart(ctx, dispatchCtx context.Context, offset units.Bytes, mask uint32, pinned *checksum.Digest,
) error {
	if u.sender.source.layout.RangeSize(u.Source.Size) < u.PartSize {
		return u.startStream(ctx, dispatchCtx, offset, mask, pinned)
	}
	return u.sender.startDelivery(dispatchCtx, u.planPart(ctx, offset, mask, pinned))
}

func (u *upload) planChunk(mask uint32, contentSize units.Bytes) chunkPlan {
	return chunkPlan{
		mask: mask, entryIndexes: []int{u.entryIndex},
		contentSize: contentSize, recordsSize: chunk.EstimateRecordSize(u.Source),
	}
}

func (u *upload) describePart(offset, length units.Bytes) *chunk.Part {
	return &chunk.Part{Part: store.Part{Offset: offset, Length: length}, Upload: u.Upload}
}

func (u *upload) planPart(ctx context.Context, offset units.Bytes, mask uint32, pinned *checksum.Digest) *delivery {
	s := u.sender
	plan := u.planChunk(mask, min(u.PartSize, u.Source.Size-offset))
	readPart := func(ctx context.Context, builder *chunk.Builder) (chunk.Body, []int) {
		part := u.describePart(offset, plan.contentSize)
		providerCRC, err := u.readPart(ctx, builder, part, pinned)
		if err == nil && u.check != nil {
			u.check.RecordPart(offset, part.Digest, providerCRC)
		}
		if err != nil {
			s.tracker.recordError(u.entryIndex, mask, err)
			return chunk.Body{}, nil
		}
		return chunk.Body{Part: part}, plan.entryIndexes
	}
	applyReply := func(destinationIndex int, _ []int, _ *wire.DestinationReply) error {
		s.deliveredBytes[destinationIndex].Add(int64(plan.contentSize))
		u.addOpenCounts(ctx, 1<<destinationIndex, -1)
		return nil
	}
	return &delivery{chunkPlan: plan, readBody: readPart, applyReply: applyReply}
}

// readPart sets the content, attributes and checksums of part. providerCRC is zero if the source has none.
func (u *upload) readPart(
	ctx context.Context, builder *chunk.Builder, part *chunk.Part, pinned *checksum.Digest,
) (providerCRC checksum.CRC, err error) {
	s := u.sender
	defer s.source.readers.acquireSlot()()
	var providerHash hash.Hash
	if u.check != nil {
		if providerHash, err = u.check.NewHash(); err != nil {
			return providerCRC, err
		}
	}
	var hasher checksum.PartHasher
	var crc uint32
	hashBlock := func(offset units.Bytes, block []byte) {
		if offset == part.Offset {
			hasher = checksum.PartHasher{}
			crc = 0
			if providerHash != nil {
				providerHash.Reset()
			}
		}
		hasher.AddBlock(offset, block)
		if providerHash != nil {
			providerHash.Write(block)
		}
		if s.source.layout.HasBucket {
			crc = crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), block)
		}
	}
	if reader, ok := s.stores.source.(store.BlockReader); ok {
		part.Upload.Attributes, err = reader.ReadBlocks(ctx, part.Upload.Source, part.Offset, part.Length,
			func(offset units.Bytes, block []byte) {
				hashBlock(offset, block)
				builder.AddBlock(offset-part.Offset, block)
			})
	} else if part.Upload.Attributes, err = s.stores.source.ReadRange(ctx, part.Upload.Source, part.Offset,
		builder.Content()); err == nil {
		hashBlock(part.Offset, builder.Content())
	}
	if err != nil {
		return providerCRC, err
	}
	if s.source.layout.HasBucket {
		part.CRC32C = binary.BigEndian.AppendUint32(nil, crc)
	}
	s.tracker.recordAttributes(u.entryIndex, part.Upload.Attributes)
	part.Content = builder.Content()
	part.Digest = hasher.ComputeDigest()
	return u.check.DecodeHash(providerHash), s.tracker.pinDigest(pinned, part.Digest)
}

// addOpenCounts adds delta to the counts of mask, and finishes the entry at each destination whose count reaches zero.
func (u *upload) addOpenCounts(ctx context.Context, mask uint32, delta int64) {
	s := u.sender
	for destinationIndex := range bitmask.IterateIndexes(mask) {
		switch {
		case u.openCounts[destinationIndex].Add(delta) > 0:
		case u.role == manifest.RoleRange:
			s.tracker.recordStaged(u.entryIndex, destinationIndex)
			if u.check != nil && s.tracker.getPendingMask(u.entryIndex) == 0 {
				// Without the record, the completion reads the range again.
				s.operations.Go(func() { _ = u.check.SaveRange(ctx, s.tracker.entries[u.entryIndex].Offset) })
			}
		default:
			u.startCompletion(ctx, destinationIndex)
		}
	}
}

// recordCompletion accepts the object that a destination has published only if it has the right checksum.
func (u *upload) recordCompletion(destination *destinationClient, result completion) {
	tracker := u.sender.tracker
	if result.err == nil && tracker.pinDigest(&tracker.entries[u.entryIndex].Checksum, result.digest) != nil {
		result.err = destination.annotateError(
			fmt.Errorf("%w: %q was completed with checksum %x", store.ErrCorrupt, u.Source.Key, result.digest[:]),
		)
	}
	if result.err != nil {
		tracker.recordError(u.entryIndex, 1<<destination.index, result.err)
		return
	}
	tracker.recordPublished(u.entryIndex, destination.index, result.version)
}

// pinChecksum pins the checksum of what source gateways have read. That of the staged parts is no proof, because the
// recipient can write to them.
func (u *upload) pinChecksum() error {
	tracker := u.sender.tracker
	if u.check != nil {
		verified, err := u.check.VerifyObject()
		if err != nil {
			return err
		}
		u.sender.isUnchecked[u.entryIndex].Store(u.check.LacksProviderCRC())
		return tracker.pinDigest(&tracker.entries[u.entryIndex].Checksum, verified)
	}
	if expected, ok := u.combineDigests(); ok {
		return tracker.pinDigest(&tracker.entries[u.entryIndex].Checksum, expected)
	}
	return nil
}

// combineDigests returns the object's checksum if this round has read all of its parts.
func (u *upload) combineDigests() (checksum.Digest, bool) {
	u.sender.tracker.mutex.Lock()
	defer u.sender.tracker.mutex.Unlock()
	if len(u.digests) == 0 || slices.Contains(u.digests, checksum.Digest{}) {
		return checksum.Digest{}, false
	}
	return checksum.CombineParts(u.digests), true
}
