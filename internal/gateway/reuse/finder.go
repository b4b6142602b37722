package reuse

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// sampleCost is in the unit of a budget. A sample takes as long as a fleet needs to send 8 MiB.
	sampleCost = 200 * float64(8*units.MiB)
	// hashCostPerByte allows for one gateway that hashes while eight would send.
	hashCostPerByte = 200 * 8
	// An attempt that finds a match is credited with matchCreditFactor times its cost.
	matchCreditFactor = 16
	// Every job can afford these attempts without a match.
	freeSampleCount   = 256
	freeHashBytes     = 64 * units.MiB
	freeMismatchCount = 3
	// floorTimeShare is the part of a floor's time that hashing may take beyond the time that it saves.
	floorTimeShare = 0.05

	// A destination reads one receipt file for each needed MiB up to initialReceiptFileCount, and then far fewer.
	initialReceiptFileCount = 64
	bytesPerReceiptFile     = 2 * units.GiB

	sizeMatchConcurrency = 16
	trialConcurrency     = 128
	// maxOpenEntryCount bounds the entries that wait for a lookup.
	maxOpenEntryCount = 1 << 16
	maxReaderCount    = 128
)

// Destination is the remote form of a Catalog.
type Destination interface {
	MatchSizes(ctx context.Context, request *wire.MatchSizesRequest) ([]int64, error)
	MatchSample(ctx context.Context, request *wire.MatchSampleRequest) ([]*wire.VerifiedObject, error)
}

// Config configures a Finder.
type Config struct {
	Source store.Store
	// Destinations is indexed like the bits of a mask.
	Destinations     []Destination
	Terms            *wire.ReuseTerms
	ReadRequestPrice units.Money
	// IsSentinel selects the keys that are neither reused nor origins, because they are published last.
	IsSentinel func(key string) bool
	// MemoryLimit bounds the index and the read buffers together.
	MemoryLimit units.Bytes
}

// content is what a Finder knows about one source object.
type content struct {
	// isHashClaimed belongs to the stage that admits hashes.
	isHashClaimed bool
	hashOnce      concurrent.IOOnce
	// checksum stays zero if the object cannot be read.
	checksum checksum.Digest
	hashErr  error
	// origins holds, by destination, a key that has or will have the content. It belongs to the last stage.
	origins []manifest.Origin
}

type sourceMember = member[*content]

// A deduplicationBatch is a run of entries, of which only the last may be large enough for reuse.
type deduplicationBatch struct {
	entries []manifest.Entry
	// subject is the member of the last entry, or nil.
	subject *sourceMember
	// sizeMask holds the destinations that need the subject and have an object of its size.
	sizeMask uint32
	// sampleBudget is nil unless the subject is sampled.
	sampleBudget *budget
	lookup       lookup[*content]
	// earlier and verified, which is indexed by destination, hold the objects with the subject's sample.
	earlier  []*sourceMember
	verified [][]*wire.VerifiedObject
	// hashCost is zero unless the subject is hashed.
	hashCost float64
}

func (b *deduplicationBatch) getEntry() *manifest.Entry { return &b.entries[len(b.entries)-1] }

func (b *deduplicationBatch) countSlots() int64 { return int64(min(len(b.entries), maxOpenEntryCount)) }

func (b *deduplicationBatch) hasMatch() bool {
	isNotEmpty := func(objects []*wire.VerifiedObject) bool { return len(objects) > 0 }
	return len(b.earlier) > 0 || slices.ContainsFunc(b.verified, isNotEmpty)
}

// A Finder sets the origins of the entries of one listing. Its stages alternate between deciding in key order
// and reading concurrently.
type Finder struct {
	Config
	index      *index[*content]
	hasher     store.Hasher
	entrySlots *semaphore.Weighted
	// Objects that share their base name with an earlier one are likelier to match, and have their own budget.
	sizeBudget, baseNameBudget, hashBudget budget
	neededBytes, reusedBytes               atomic.Int64
	hashedBytes                            units.Bytes
	mismatchCount                          int
}

// NewFinder returns a finder for one call of FindOrigins.
func NewFinder(config Config) *Finder {
	readerCount := min(max(int(config.MemoryLimit/2/store.HashRangeBytes), 2), maxReaderCount)
	f := &Finder{
		Config: config, hasher: store.NewHasher(config.Source, readerCount),
		entrySlots: semaphore.NewWeighted(maxOpenEntryCount),
		index: newIndex[*content](config.MemoryLimit/2, func(ctx context.Context, object store.Object) (uint64, error) {
			return readSample(ctx, config.Source, object)
		}),
	}
	f.sizeBudget.balance = freeSampleCount * sampleCost
	f.baseNameBudget.balance = freeSampleCount * sampleCost
	f.hashBudget.balance = float64(freeHashBytes) * hashCostPerByte
	return f
}

// FindOrigins streams the entries of pages in order, with the Origins that it has found.
func (f *Finder) FindOrigins(pages pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	admitted := f.admitSamples(pipeline.Map(pages, sizeMatchConcurrency, f.splitPage))
	sampled := pipeline.Map(admitted, trialConcurrency, f.matchSample)
	hashed := pipeline.Map(f.admitHashes(sampled), trialConcurrency, f.hashMatches)
	return func(ctx context.Context, emit func([]manifest.Entry) error) error {
		return hashed(ctx, func(b *deduplicationBatch) error {
			defer f.entrySlots.Release(b.countSlots())
			if b.subject != nil {
				f.selectOrigins(b)
			}
			return emit(b.entries)
		})
	}
}

// isCandidate reports whether reusing the entry would save more than hashing it and its origin costs.
func (f *Finder) isCandidate(entry *manifest.Entry) bool {
	if entry.Size < manifest.MinReusedSize || entry.Kind != store.KindFile || entry.Origins != nil ||
		entry.Class == store.ClassOffline {
		return false
	}
	var saving units.Money
	for index, price := range f.Terms.GetSavingUsdPerGb() {
		if entry.SelectMask(decision.Publishing|decision.Recording)&(1<<index) != 0 {
			saving = max(saving, units.USDPerGB(price).ComputeCost(entry.Size))
		}
	}
	readCount := int64(entry.Size/store.HashRangeBytes) + 4
	hashCost := units.Money(readCount)*f.ReadRequestPrice + entry.Class.ComputeRetrievalFee(readCount, entry.Size)
	return saving > 2*hashCost && !f.IsSentinel(entry.Key)
}

// splitPage ends a deduplicationBatch at each candidate, and asks the destinations for the candidates' sizes.
func (f *Finder) splitPage(ctx context.Context, entries []manifest.Entry) ([]*deduplicationBatch, error) {
	var batches []*deduplicationBatch
	start := 0
	for i := range entries {
		if f.isCandidate(&entries[i]) {
			batches = append(batches, &deduplicationBatch{entries: entries[start : i+1]})
			start = i + 1
		}
		if entries[i].GetNeedMask() != 0 {
			f.neededBytes.Add(int64(entries[i].Size))
		}
	}
	sizes := make([][]int64, len(f.Destinations))
	err := pipeline.VisitIndexes(ctx, len(sizes), len(sizes), func(ctx context.Context, index int) (err error) {
		sizes[index], err = f.matchSizes(ctx, index, batches)
		return err
	})
	for _, b := range batches {
		for index := range bitmask.IterateIndexes(b.getEntry().GetNeedMask()) {
			if _, isFound := slices.BinarySearch(sizes[index], int64(b.getEntry().Size)); isFound {
				b.sizeMask |= 1 << index
			}
		}
	}
	if start < len(entries) {
		batches = append(batches, &deduplicationBatch{entries: entries[start:]})
	}
	return batches, err
}

// matchSizes returns, in ascending order, the sizes of needed subjects that a destination has.
func (f *Finder) matchSizes(
	ctx context.Context,
	destinationIndex int,
	batches []*deduplicationBatch,
) ([]int64, error) {
	neededBytes := units.Bytes(f.neededBytes.Load())
	request := &wire.MatchSizesRequest{
		ReceiptFileLimit: int64(min(neededBytes/units.MiB, initialReceiptFileCount) + neededBytes/bytesPerReceiptFile),
	}
	for _, b := range batches {
		if b.getEntry().GetNeedMask()&(1<<destinationIndex) != 0 {
			request.Sizes = append(request.Sizes, int64(b.getEntry().Size))
		}
	}
	if len(request.Sizes) == 0 {
		return nil, nil
	}
	slices.Sort(request.Sizes)
	request.Sizes = slices.Compact(request.Sizes)
	return f.Destinations[destinationIndex].MatchSizes(ctx, request)
}

func (f *Finder) admitSamples(lists pipeline.Stream[[]*deduplicationBatch]) pipeline.Stream[*deduplicationBatch] {
	return func(ctx context.Context, emit func(*deduplicationBatch) error) error {
		return lists(ctx, func(batches []*deduplicationBatch) error {
			return pipeline.StreamSlice(batches)(ctx, func(b *deduplicationBatch) error {
				if err := f.entrySlots.Acquire(ctx, b.countSlots()); err != nil {
					return err
				}
				if f.isCandidate(b.getEntry()) {
					f.indexSubject(ctx, b)
				}
				return emit(b)
			})
		})
	}
}

func (f *Finder) indexSubject(ctx context.Context, b *deduplicationBatch) {
	entry := b.getEntry()
	selected := &f.sizeBudget
	if f.index.hasBaseName(entry.Key, entry.Size) {
		selected = &f.baseNameBudget
	}
	if entry.GetNeedMask() != 0 {
		selected.addBytes(entry.Size)
		f.hashBudget.addBytes(entry.Size)
		if (b.sizeMask != 0 || f.index.hasSize(entry.Size)) && selected.openAttempt(ctx, sampleCost) {
			b.sampleBudget = selected
			b.lookup = f.index.startLookup(entry.Key, entry.Size)
		}
	}
	b.subject = f.index.addObject(entry.Object, &content{checksum: entry.Checksum})
	if b.sampleBudget != nil {
		f.index.claimMember(b.subject)
	}
}

func (f *Finder) matchSample(ctx context.Context, b *deduplicationBatch) (*deduplicationBatch, error) {
	if b.sampleBudget == nil {
		return b, nil
	}
	sample, err := f.index.sampleMember(ctx, b.subject)
	if err != nil {
		return b, ignoreUnreadable(err)
	}
	if b.earlier, err = b.lookup.findMatches(ctx, sample); err != nil {
		return nil, err
	}
	b.earlier = slices.DeleteFunc(b.earlier, func(other *sourceMember) bool { return other.Key >= b.subject.Key })
	b.verified = make([][]*wire.VerifiedObject, len(f.Destinations))
	request := &wire.MatchSampleRequest{Key: []byte(b.subject.Key), Size: int64(b.subject.Size), Sample: sample}
	return b, pipeline.VisitIndexes(ctx, len(b.verified), len(b.verified), func(ctx context.Context, i int) (err error) {
		if b.sizeMask&(1<<i) != 0 {
			b.verified[i], err = f.Destinations[i].MatchSample(ctx, request)
		}
		return err
	})
}

func (f *Finder) admitHashes(
	batches pipeline.Stream[*deduplicationBatch],
) pipeline.Stream[*deduplicationBatch] {
	return func(ctx context.Context, emit func(*deduplicationBatch) error) error {
		return batches(ctx, func(b *deduplicationBatch) error {
			if b.hasMatch() && f.admitHash(ctx, b) {
				b.sampleBudget.closeAttempt(matchCreditFactor * sampleCost)
			} else if b.sampleBudget != nil {
				b.sampleBudget.closeAttempt(0)
			}
			return emit(b)
		})
	}
}

// admitHash counts the subject as reused until selectOrigins finds otherwise.
func (f *Finder) admitHash(ctx context.Context, b *deduplicationBatch) bool {
	size := b.subject.Size
	for _, other := range b.earlier {
		if !other.state.isHashClaimed {
			size += other.Size
		}
	}
	cost := float64(size) * hashCostPerByte
	if !f.hasTime(f.hashedBytes+size, b.subject.Size) || !f.hashBudget.openAttempt(ctx, cost) {
		return false
	}
	b.hashCost = cost
	f.hashedBytes += size
	f.reusedBytes.Add(int64(b.subject.Size))
	b.subject.state.isHashClaimed = true
	for _, other := range b.earlier {
		other.state.isHashClaimed = true
	}
	return true
}

// hasTime reports whether the job's floor and deadline allow for hashedBytes, if gainedBytes more are reused.
func (f *Finder) hasTime(hashedBytes, gainedBytes units.Bytes) bool {
	if limit := f.Terms.GetMaxHashBytes(); limit > 0 && int64(hashedBytes) > limit {
		return false
	}
	savedBytes := float64(f.reusedBytes.Load()+int64(gainedBytes)) + floorTimeShare*float64(f.neededBytes.Load())
	return f.Terms.GetRelativeHashRate() == 0 || float64(hashedBytes) <= f.Terms.GetRelativeHashRate()*savedBytes
}

func (f *Finder) hashMatches(ctx context.Context, b *deduplicationBatch) (*deduplicationBatch, error) {
	if b.hashCost == 0 {
		return b, nil
	}
	members := append([]*sourceMember{b.subject}, b.earlier...)
	return b, pipeline.VisitIndexes(ctx, len(members), len(members), func(ctx context.Context, i int) error {
		state := members[i].state
		state.hashOnce.Do(func() {
			if state.checksum == (checksum.Digest{}) {
				state.checksum, state.hashErr = f.hasher.HashObject(ctx, members[i].Object)
			}
		})
		if ignoreUnreadable(state.hashErr) != nil {
			return fmt.Errorf("hash source object %q: %w", members[i].Key, state.hashErr)
		}
		return nil
	})
}

func (f *Finder) selectOrigins(b *deduplicationBatch) {
	entry := b.getEntry()
	origins := make([]manifest.Origin, len(f.Destinations))
	for index := range bitmask.IterateIndexes(entry.SelectMask(decision.Publishing | decision.Recording)) {
		origins[index] = manifest.Origin{Key: b.subject.Key, IsSent: entry.GetNeedMask()&(1<<index) != 0}
		if origin := b.findOrigin(index); origin.Key != "" && origins[index].IsSent {
			origins[index] = origin
			entry.Reuse(index, origin)
			entry.Checksum = b.subject.state.checksum
		}
	}
	b.subject.state.origins = origins
	if b.hashCost != 0 {
		b.shareOrigins()
		f.closeHashAttempt(b)
	}
}

// shareOrigins passes the subject's origins to the earlier objects with its content, which later lookups find.
func (b *deduplicationBatch) shareOrigins() {
	for _, other := range b.earlier {
		for index, origin := range b.subject.state.origins {
			if other.state.checksum == b.subject.state.checksum && other.state.origins[index].Key == "" {
				other.state.origins[index] = origin
			}
		}
	}
}

func (f *Finder) closeHashAttempt(b *deduplicationBatch) {
	switch entry := b.getEntry(); {
	case entry.Origins != nil:
		f.hashBudget.closeAttempt(matchCreditFactor * b.hashCost)
	case f.mismatchCount < freeMismatchCount:
		f.mismatchCount++
		f.reusedBytes.Add(-int64(entry.Size))
		f.hashBudget.closeAttempt(b.hashCost)
	default:
		f.reusedBytes.Add(-int64(entry.Size))
		f.hashBudget.closeAttempt(0)
	}
}

// findOrigin returns a key that has the subject's checksum at a destination, or the zero value.
func (b *deduplicationBatch) findOrigin(destinationIndex int) manifest.Origin {
	if b.hashCost == 0 || b.subject.state.checksum == (checksum.Digest{}) {
		return manifest.Origin{}
	}
	digest := b.subject.state.checksum
	for _, object := range b.verified[destinationIndex] {
		if slices.Equal(object.GetChecksum(), digest[:]) {
			return manifest.Origin{Key: string(object.GetKey())}
		}
	}
	for _, other := range b.earlier {
		if origin := other.state.origins[destinationIndex]; other.state.checksum == digest && origin.Key != "" {
			return origin
		}
	}
	return manifest.Origin{}
}
