package split

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	maxPieceCount = 256
	// A range is divided into up to maxUnrequestedCount pieces of largePieceFactor times the minimum without a request.
	// They wait for the gateways that their size makes the leader rent.
	maxUnrequestedCount = 32
	largePieceFactor    = 16
	probeConcurrency    = 32
	// maxProbedKeyCount bounds the keys that one probe passes to find one that can bound a shard.
	maxProbedKeyCount = 16
)

// A Piece is the keys after those of the previous piece, up to LastKey. The last piece ends where the shard does.
type Piece struct {
	LastKey string
	// KeyCount is an estimate.
	KeyCount int64
}

// A search divides the keys that a task has yet to list.
type search struct {
	Config
	keys    store.KeyRange
	history keyHistory
	// The search returns one piece if there are fewer than minTotalCount keys.
	minKeyCount, minTotalCount int64
	requestedCount, maxCount   int
	// followsFailure means that the previous search of the task has found too few keys.
	followsFailure bool
}

// findPieces returns at least one piece. Each but the last ends at an object of the source: the comparison takes a
// bound of its shard as proof that the source has the directories above it.
func (s *search) findPieces(ctx context.Context) []Piece {
	if suggested := s.SuggestPieces(ctx, s.keys, max(2*s.requestedCount, maxUnrequestedCount)); len(suggested) > 0 {
		pieces := s.alignPieces(ctx, s.joinPieces(suggested))
		// A task that outlasts the keys of earlier jobs has met new ones.
		if len(pieces) > 1 || !s.followsFailure {
			return pieces
		}
	}
	return s.joinPieces(s.exploreSiblings(ctx))
}

// joinPieces joins adjacent pieces into those that become shards, which have about equal sizes.
func (s *search) joinPieces(pieces []Piece) (joined []Piece) {
	var remainingCount int64
	for _, piece := range pieces {
		remainingCount += piece.KeyCount
	}
	count := max(min(int64(s.requestedCount), remainingCount/s.minKeyCount),
		min(maxUnrequestedCount, remainingCount/s.minKeyCount/largePieceFactor), 1)
	if count = min(count, int64(s.maxCount)); remainingCount < s.minTotalCount {
		count = 1
	}
	targetCount := remainingCount / count
	var open Piece
	for i := 0; i < len(pieces)-1 && int64(len(joined)) < count-1; i++ {
		open = Piece{pieces[i].LastKey, open.KeyCount + pieces[i].KeyCount}
		if open.KeyCount+pieces[i+1].KeyCount/2 >= targetCount && remainingCount-open.KeyCount >= s.minKeyCount {
			remainingCount -= open.KeyCount
			joined, open = append(joined, open), Piece{}
		}
	}
	return append(joined, Piece{s.keys.LastKey, remainingCount})
}

// alignPieces moves each bound to the next object of the source, and drops it if the next piece has none.
func (s *search) alignPieces(ctx context.Context, pieces []Piece) (aligned []Piece) {
	keys := make([]string, len(pieces)-1)
	_ = pipeline.VisitIndexes(ctx, len(keys), probeConcurrency, func(ctx context.Context, i int) error {
		keys[i] = s.probeKey(ctx, store.KeyRange{StartAfter: pieces[i].LastKey, LastKey: pieces[i+1].LastKey})
		return nil // After a timeout, the remaining bounds are dropped.
	})
	var keyCount int64
	for i, key := range keys {
		if keyCount += pieces[i].KeyCount; key != "" && key != s.keys.LastKey {
			aligned, keyCount = append(aligned, Piece{key, keyCount}), 0
		}
	}
	return append(aligned, Piece{s.keys.LastKey, keyCount + pieces[len(keys)].KeyCount})
}

// probeKey returns one of the first of keys that can bound a shard, or "". It ignores errors, which the listing reports.
func (s *search) probeKey(ctx context.Context, keys store.KeyRange) string {
	objects := s.listFirstObjects(ctx, keys)
	index := slices.IndexFunc(objects, func(o store.Object) bool { return keys.Contains(o.Key) && canBoundShard(o) })
	if index < 0 {
		return ""
	}
	return objects[index].Key
}

func (s *search) listFirstObjects(ctx context.Context, keys store.KeyRange) (objects []store.Object) {
	if prober, isProber := s.Source.(store.KeyProber); isProber {
		objects, _ = prober.ProbeKeys(ctx, keys.StartAfter, maxProbedKeyCount)
		return objects
	}
	keyCount := 0
	for object, err := range s.Source.List(ctx, keys) {
		if err == nil {
			objects = append(objects, object)
		}
		if keyCount++; keyCount == maxProbedKeyCount || err == nil && canBoundShard(object) {
			break
		}
	}
	return objects
}

// canBoundShard rejects a key after which some server cannot start a listing, and a directory, whose failure must cover
// the keys below it.
func canBoundShard(object store.Object) bool {
	names := strings.Split(object.Key, "/")
	return object.Kind == store.KindFile && len(names) <= shard.MaxSplitDepth+1 && utf8.ValidString(object.Key) &&
		!slices.ContainsFunc(names, func(name string) bool { return name == "" || name == "." || name == ".." })
}
