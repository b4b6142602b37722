package split

// Without an earlier job, the only guide is the shape of the keys listed so far. Seen as a trie, the rest of a range
// is the later siblings of the nodes on the path to the current key. Probes find those siblings, and each is taken to
// be as large as the node that the listing is in. A larger one is split again by the task that gets it.

import (
	"context"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// A node is too small to divide if the listing has found less than 1/minNodeDivisor of a shard's minimum in it.
	minNodeDivisor = 8
	// The characters that follow a sibling's are probed probedCharacterCount at a time.
	probedCharacterCount = 9
	maxProbeCount        = 512
	// lastCharacter follows the characters of nearly all keys.
	lastCharacter = "\U0010FFFD"
)

// A trieNode describes the listed keys that share a prefix with the current one.
type trieNode struct {
	// startCount is the number of keys before the node, and childCount that of its children before the current key's.
	startCount, childCount int64
}

// A keyHistory summarizes samples of the listed keys.
type keyHistory struct {
	key      string
	keyCount int64
	// nodes is indexed by prefix length, up to that of key.
	nodes []trieNode
}

func (h *keyHistory) addKey(key string, keyCount int64) {
	if len(h.nodes) > 0 {
		h.nodes = h.nodes[:varfield.CountSharedBytes(h.key, key)+1]
		h.nodes[len(h.nodes)-1].childCount++
	}
	for len(h.nodes) <= len(key) {
		h.nodes = append(h.nodes, trieNode{startCount: h.keyCount})
	}
	h.key, h.keyCount = key, keyCount
}

func (h *keyHistory) clone() keyHistory { return keyHistory{h.key, h.keyCount, slices.Clone(h.nodes)} }

// countListed returns the number of listed keys that share length bytes with the current one.
func (h *keyHistory) countListed(length int) int64 {
	if length >= len(h.nodes) {
		return 0
	}
	return h.keyCount - h.nodes[length].startCount
}

// estimateChildSize returns the size of a child of the node of length. remainingCount keys remain in the current one.
func (h *keyHistory) estimateChildSize(length int, remainingCount int64) int64 {
	finishedCount := h.countListed(length) - h.countListed(length+1)
	return max(h.countListed(length+1)+remainingCount, finishedCount/max(h.nodes[length].childCount, 1), 1)
}

// findCharacter returns the start and the value of the character of key that covers offset.
func findCharacter(key string, offset int) (start int, character rune) {
	for start = offset; start > 0 && !utf8.RuneStart(key[start]); {
		start--
	}
	character, _ = utf8.DecodeRuneInString(key[start:])
	return start, character
}

// exploreSiblings returns one piece for each sibling that it finds, and one for the keys before the first.
func (s *search) exploreSiblings(ctx context.Context) []Piece {
	h := &s.history
	length := len(h.key)
	for length > 0 && h.countListed(length) < s.minKeyCount/minNodeDivisor {
		length--
	}
	unexplored := s.keys
	if length < len(h.key) {
		start, character := findCharacter(h.key, length)
		unexplored.StartAfter = max(h.key[:start]+string(character)+lastCharacter, h.key)
	}
	var pieces []Piece
	var totalCount, siblingSize int64
	previousLength := -1
	for _, key := range s.probeSiblings(ctx, unexplored) {
		pieces = append(pieces, Piece{key, siblingSize})
		totalCount += siblingSize
		if length := varfield.CountSharedBytes(h.key, key); length != previousLength {
			siblingSize, previousLength = h.estimateChildSize(length, totalCount), length
		}
	}
	return append(pieces, Piece{s.keys.LastKey, siblingSize})
}

// probeSiblings returns, in ascending order, the first key of each sibling in keys.
func (s *search) probeSiblings(ctx context.Context, keys store.KeyRange) (found []string) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	slots := make(chan struct{}, probeConcurrency)
	probeCount := 0
	var probeRange func(store.KeyRange)
	probeRange = func(keys store.KeyRange) {
		if probeCount == maxProbeCount || keys.LastKey != "" && keys.StartAfter >= keys.LastKey {
			return
		}
		probeCount++
		probes.Go(func() {
			slots <- struct{}{}
			key := s.probeKey(ctx, keys)
			<-slots
			mutex.Lock()
			defer mutex.Unlock()
			if key != "" && key != s.keys.LastKey {
				found = append(found, key)
				for _, following := range s.divideAfter(key, keys.LastKey) {
					probeRange(following)
				}
			}
		})
	}
	mutex.Lock()
	probeRange(keys)
	mutex.Unlock()
	probes.Wait()
	slices.Sort(found)
	return found
}

// divideAfter returns the ranges up to lastKey that follow the sibling of key: one for each of the next characters, and
// one for the rest.
func (s *search) divideAfter(key, lastKey string) (ranges []store.KeyRange) {
	start, character := findCharacter(key, varfield.CountSharedBytes(s.history.key, key))
	count := rune(probedCharacterCount)
	if '0' <= character && character <= '9' {
		count = '9' - character
	}
	rest := store.KeyRange{StartAfter: key[:start] + string(character) + lastCharacter, LastKey: lastKey}
	if rest.StartAfter < key {
		return nil
	}
	for next := character + 1; next <= character+count; next++ {
		if bound := key[:start] + string(next) + lastCharacter; rest.Contains(bound) {
			ranges = append(ranges, store.KeyRange{StartAfter: rest.StartAfter, LastKey: bound})
			rest.StartAfter = bound
		}
	}
	return append(ranges, rest)
}
