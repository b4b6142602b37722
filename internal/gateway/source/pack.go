package source

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A packer groups objects that the same destinations need into chunks. Only a chunk of one object exceeds chunkBytes.
type packer struct {
	chunkBytes     units.Bytes
	maxObjectCount int
	emit           func(chunkPlan) error
	// plans is keyed by destination mask.
	plans map[uint32]*chunkPlan
}

func newPacker(chunkBytes units.Bytes, emit func(chunkPlan) error) *packer {
	return &packer{
		chunkBytes: chunkBytes, maxObjectCount: chunk.MaxObjectCount, emit: emit, plans: map[uint32]*chunkPlan{},
	}
}

func (p *packer) addObject(entryIndex int, object *store.Object, mask uint32) error {
	plan := p.plans[mask]
	recordSize := chunk.EstimateRecordSize(*object)
	if plan == nil {
		plan = &chunkPlan{mask: mask}
		p.plans[mask] = plan
	} else if len(plan.entryIndexes) == p.maxObjectCount ||
		plan.computeSealedSize()+object.Size+recordSize > p.chunkBytes {
		if err := p.emit(*plan); err != nil {
			return err
		}
		*plan = chunkPlan{mask: mask}
	}
	plan.entryIndexes = append(plan.entryIndexes, entryIndex)
	plan.contentSize += object.Size
	plan.recordsSize += recordSize
	return nil
}

func (p *packer) flushPacks() error {
	for _, plan := range p.plans {
		if err := p.emit(*plan); err != nil {
			return err
		}
	}
	return nil
}

// startPack starts the delivery of packed objects.
func (s *chunkSender) startPack(dispatchCtx context.Context, plan chunkPlan) error {
	if s.pacer != nil {
		if err := s.pacer.awaitPack(dispatchCtx, len(plan.entryIndexes)); err != nil {
			return err
		}
	}
	return s.startDelivery(dispatchCtx, &delivery{
		chunkPlan: plan,
		pacer:     s.pacer,
		startTime: time.Now(),
		readBody: func(ctx context.Context, builder *chunk.Builder) (chunk.Body, []int) {
			return s.readPack(ctx, plan, builder.Content())
		},
		applyReply: s.applyPackReply,
	})
}

var packBuffers = pipeline.NewSharedBufferPool[store.WholeObject]()

// releasePack reuses the objects of a body that readPack has returned.
func releasePack(objects []store.WholeObject) {
	clear(objects) // Their content would keep a chunk's memory allocated.
	packBuffers.ReleaseBuffer(objects)
}

// readPack reads the objects of plan concurrently, and omits those that fail.
func (s *chunkSender) readPack(ctx context.Context, plan chunkPlan, content []byte) (chunk.Body, []int) {
	objects := packBuffers.TakeBuffer(len(plan.entryIndexes))[:len(plan.entryIndexes)]
	errs := make([]error, len(plan.entryIndexes))
	for i, entryIndex := range plan.entryIndexes {
		objects[i].Source = s.tracker.entries[entryIndex].Object
		size := objects[i].Source.Size
		objects[i].Content = content[:size:size]
		content = content[size:]
	}
	var readers sync.WaitGroup
	var claimedCount atomic.Int64
	for range min(len(objects), s.source.readers.countChunkReaders()) {
		readers.Go(func() {
			defer s.source.readers.acquireSlot()()
			start := time.Now()
			readCount := 0
			for i := claimedCount.Add(1) - 1; i < int64(len(objects)); i = claimedCount.Add(1) - 1 {
				errs[i] = s.readObject(ctx, plan.entryIndexes[i], &objects[i])
				readCount++
			}
			if readCount > 0 {
				s.source.readers.recordReadTime(time.Since(start) / time.Duration(readCount))
			}
		})
	}
	readers.Wait()

	entryIndexes := make([]int, 0, len(objects))
	for i, entryIndex := range plan.entryIndexes {
		// The readers would contend for the tracker's mutex.
		if errs[i] == nil {
			errs[i] = s.tracker.pinDigest(&s.tracker.entries[entryIndex].Checksum, objects[i].Checksum)
		}
		if errs[i] != nil {
			s.tracker.recordError(entryIndex, plan.mask, errs[i])
			continue
		}
		if len(entryIndexes) < i {
			objects[len(entryIndexes)] = objects[i]
		}
		entryIndexes = append(entryIndexes, entryIndex)
	}
	clear(objects[len(entryIndexes):])
	body := chunk.Body{Objects: objects[:len(entryIndexes)]}
	body.MayReplace, body.Conditions = s.tracker.describeConditions(entryIndexes...)
	return body, entryIndexes
}

func (s *chunkSender) readObject(ctx context.Context, entryIndex int, object *store.WholeObject) (err error) {
	if checker, hasChecksums := s.stores.source.(store.ProviderChecker); hasChecksums {
		hasher := checksum.ObjectHasher{Size: object.Source.Size}
		var isChecked bool
		object.Attributes, isChecked, err = checker.ReadObject(ctx, object.Source, object.Content, hasher.AddBlock)
		s.isUnchecked[entryIndex].Store(err == nil && !isChecked)
		if err == nil {
			object.Checksum = hasher.ComputeDigest()
		}
	} else {
		object.Attributes, err = s.stores.source.ReadRange(ctx, object.Source, 0, object.Content)
		object.Checksum = checksum.HashObject(object.Content)
	}
	if err != nil {
		return err
	}
	s.tracker.recordAttributes(entryIndex, object.Attributes)
	object.Attributes.RestoreModTime(&object.Source)
	return nil
}

func (s *chunkSender) applyPackReply(destinationIndex int, entryIndexes []int, reply *wire.DestinationReply) error {
	destination := s.source.destinations[destinationIndex]
	if len(reply.GetVersions()) != len(entryIndexes) {
		return destination.annotateError(
			fmt.Errorf("acknowledged %d objects, expected %d", len(reply.GetVersions()), len(entryIndexes)),
		)
	}
	versions := store.Version(bytes.Join(reply.GetVersions(), nil)) // They share one allocation.
	for i, entryIndex := range entryIndexes {
		version := versions[:len(reply.GetVersions()[i])]
		versions = versions[len(version):]
		if err := destination.decodeError(reply.GetObjectErrors()[uint32(i)]); err != nil {
			s.tracker.recordError(entryIndex, 1<<destinationIndex, err)
			continue
		}
		s.tracker.recordPublished(entryIndex, destinationIndex, version)
		s.deliveredBytes[destinationIndex].Add(int64(s.tracker.entries[entryIndex].Size))
	}
	return nil
}
