// Package reuse lets each large content cross the network once. During the listing, a Finder looks for objects
// whose content another key of the job or of a destination's Catalog has: by size, then by a sample, then by BLAKE3.
// A Copier later publishes them from that key, their origin. See journal/content-reuse.md.
package reuse

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// sampleRangeBytes is the length of each of a sample's ranges.
	sampleRangeBytes = 4 * units.KiB
	// bytesPerSampleRange keeps the request fees of a sample below 0.5% of the price of sending a small object.
	bytesPerSampleRange = units.MiB
	// memberBytes approximates the memory of one indexed object without its key and version.
	memberBytes = 1024
	// maxClaimCount is how many objects with the same name, and how many others, one lookup may newly sample.
	maxClaimCount = 4
	// maxMatchCount bounds the objects that one lookup returns.
	maxMatchCount = 4
)

// readSample hashes up to three short ranges of object.Version: the first, the last and the middle one.
func readSample(ctx context.Context, objects store.Store, object store.Object) (uint64, error) {
	offsets := []units.Bytes{0, object.Size - sampleRangeBytes, object.Size / 2}[:min(object.Size/bytesPerSampleRange, 3)]
	content := make([]byte, units.Bytes(len(offsets))*sampleRangeBytes)
	err := pipeline.VisitIndexes(ctx, len(offsets), len(offsets), func(ctx context.Context, i int) error {
		_, err := objects.ReadRange(ctx, object, offsets[i], content[units.Bytes(i)*sampleRangeBytes:][:sampleRangeBytes])
		return err
	})
	return xxhash.Sum64(content), err
}

// ignoreUnreadable drops a read error that only rules out one object, such as a changed version or a denied read.
func ignoreUnreadable(err error) error {
	if outcome.ClassifyError(err) == outcome.Interrupted || errors.Is(err, store.ErrOutage) {
		return err
	}
	return nil
}

// A member is an indexed object.
type member[State any] struct {
	store.Object
	state State
	group *sizeGroup[State]
	// isClaimed, which the index's mutex guards, means that a lookup has selected the member for sampling.
	isClaimed  bool
	sampleOnce concurrent.IOOnce
	sample     uint64
	sampleErr  error
}

type objectID struct {
	key     string
	version store.Version
}

// A sizeGroup holds the members of one size.
type sizeGroup[State any] struct {
	members map[objectID]*member[State]
	// queue and membersByBaseName, which is keyed by base name, hold at least the members that are not claimed.
	queue             []*member[State]
	membersByBaseName map[string][]*member[State]
	// pending holds the claimed members that have no sample yet.
	pending     []*member[State]
	bySample    map[uint64][]*member[State]
	memoryBytes units.Bytes
}

// An index finds objects by size and sample. It reads samples lazily, and keeps the largest objects that fit
// in its memory limit. It is safe for concurrent use.
type index[State any] struct {
	readSample  func(context.Context, store.Object) (uint64, error)
	memoryLimit units.Bytes

	mutex       sync.Mutex
	groups      map[units.Bytes]*sizeGroup[State]
	memoryBytes units.Bytes
	minSize     units.Bytes
}

func newIndex[State any](memoryLimit units.Bytes, readSample func(context.Context, store.Object) (uint64, error),
) *index[State] {
	return &index[State]{
		readSample: readSample, memoryLimit: memoryLimit,
		groups: map[units.Bytes]*sizeGroup[State]{}, minSize: manifest.MinReusedSize,
	}
}

// addObject is idempotent. It returns a member even if the index has no memory for it. Its group is then nil.
func (x *index[State]) addObject(object store.Object, state State) *member[State] {
	added := &member[State]{state: state, Object: store.Object{
		Key: strings.Clone(object.Key), Version: store.Version(strings.Clone(string(object.Version))),
		Size: object.Size, Class: object.Class,
	}}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if object.Size < x.minSize {
		return added
	}
	if x.groups[object.Size] == nil {
		x.groups[object.Size] = &sizeGroup[State]{
			members: map[objectID]*member[State]{}, membersByBaseName: map[string][]*member[State]{},
		}
	}
	group := x.groups[object.Size]
	id := objectID{added.Key, added.Version}
	if existing := group.members[id]; existing != nil {
		return existing
	}
	group.members[id] = added
	added.group = group
	name := path.Base(added.Key)
	group.queue = append(group.queue, added)
	group.membersByBaseName[name] = append(group.membersByBaseName[name], added)
	size := memberBytes + units.Bytes(len(object.Key)+len(object.Version))
	group.memoryBytes += size
	x.memoryBytes += size
	if x.memoryBytes > x.memoryLimit {
		x.evictSmallest()
	}
	return added
}

// evictSmallest frees a quarter of the memory. The group of the largest size instead stops growing.
func (x *index[State]) evictSmallest() {
	for _, size := range slices.Sorted(maps.Keys(x.groups)) {
		if x.memoryBytes <= x.memoryLimit*3/4 {
			return
		}
		x.minSize = size + 1
		if len(x.groups) > 1 {
			x.memoryBytes -= x.groups[size].memoryBytes
			delete(x.groups, size)
		}
	}
}

func (x *index[State]) hasSize(size units.Bytes) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.groups[size] != nil
}

func (x *index[State]) hasBaseName(key string, size units.Bytes) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.groups[size] != nil && x.groups[size].membersByBaseName[path.Base(key)] != nil
}

// A lookup compares one object with the members that existed when it started.
type lookup[State any] struct {
	index   *index[State]
	group   *sizeGroup[State]
	pending []*member[State]
}

// startLookup claims a few members of the given size, among them those with the base name of key.
func (x *index[State]) startLookup(key string, size units.Bytes) lookup[State] {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	group := x.groups[size]
	if group == nil {
		return lookup[State]{}
	}
	if name := path.Base(key); group.membersByBaseName[name] != nil {
		group.membersByBaseName[name] = group.claimFirst(group.membersByBaseName[name])
	}
	group.queue = group.claimFirst(group.queue)
	return lookup[State]{x, group, slices.Clone(group.pending)}
}

// claimFirst claims up to maxClaimCount members, and returns those that follow them.
func (g *sizeGroup[State]) claimFirst(members []*member[State]) []*member[State] {
	for count := 0; count < maxClaimCount && len(members) > 0; members = members[1:] {
		if !members[0].isClaimed {
			members[0].isClaimed = true
			g.pending = append(g.pending, members[0])
			count++
		}
	}
	return members
}

// claimMember makes later lookups wait for the member's sample.
func (x *index[State]) claimMember(claimed *member[State]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if claimed.group != nil {
		claimed.group.claimFirst([]*member[State]{claimed})
	}
}

// sampleMember reads the member's sample on the first call.
func (x *index[State]) sampleMember(ctx context.Context, sampled *member[State]) (uint64, error) {
	sampled.sampleOnce.Do(func() {
		sampled.sample, sampled.sampleErr = x.readSample(ctx, sampled.Object)
		if sampled.group != nil {
			x.mutex.Lock()
			defer x.mutex.Unlock()
			sampled.group.recordSample(sampled)
		}
	})
	return sampled.sample, sampled.sampleErr
}

func (g *sizeGroup[State]) recordSample(sampled *member[State]) {
	g.pending = slices.DeleteFunc(g.pending, func(other *member[State]) bool { return other == sampled })
	if g.bySample == nil {
		g.bySample = map[uint64][]*member[State]{}
	}
	if sampled.sampleErr == nil {
		matches := append(slices.Clip(g.bySample[sampled.sample]), sampled)
		slices.SortFunc(matches, func(a, b *member[State]) int { return strings.Compare(a.Key, b.Key) })
		matches = slices.CompactFunc(matches, func(a, b *member[State]) bool { return a.Key == b.Key })
		g.bySample[sampled.sample] = matches[:min(len(matches), maxMatchCount)]
	}
}

// findMatches returns the members with the lowest keys among those that have sample.
func (l lookup[State]) findMatches(ctx context.Context, sample uint64) ([]*member[State], error) {
	if l.group == nil {
		return nil, nil
	}
	// The last pending members are this lookup's own. Other lookups are already sampling the rest.
	err := pipeline.VisitIndexes(ctx, len(l.pending), 2*maxClaimCount, func(ctx context.Context, i int) error {
		_, err := l.index.sampleMember(ctx, l.pending[len(l.pending)-1-i])
		return ignoreUnreadable(err)
	})
	l.index.mutex.Lock()
	defer l.index.mutex.Unlock()
	return slices.Clone(l.group.bySample[sample]), err
}
