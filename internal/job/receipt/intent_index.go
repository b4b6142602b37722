package receipt

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

// An IntentIndex finds the intents of keys. It is safe for concurrent use.
type IntentIndex struct {
	destination store.Metadata
	mutex       concurrent.IOMutex
	// keyRanges maps the name of each intent file that has been read to its KeyRange. The files are immutable.
	keyRanges sync.Map
}

// NewIntentIndex reads nothing.
func NewIntentIndex(destination store.Metadata) *IntentIndex {
	return &IntentIndex{destination: destination}
}

// FindPending returns, for each of keys, which ascend, the intents that may be newer than its receipt in table.
func (x *IntentIndex) FindPending(ctx context.Context, table *Table, keys []string) ([][]Receipt, error) {
	pending := make([][]Receipt, len(keys))
	intents, err := x.findIntents(ctx, keys)
	if err != nil || !slices.ContainsFunc(intents, func(found []locatedReceipt) bool { return len(found) > 0 }) {
		return pending, err
	}
	inForce, err := table.locateMatches(ctx, keys, matchAny)
	for i := range inForce {
		for _, intent := range intents[i] {
			if inForce[i].Receipt == nil || isIntentPending(intent, inForce[i]) {
				pending[i] = append(pending[i], *intent.Receipt)
			}
		}
	}
	return pending, err
}

// findIntents returns the intents of each of keys, which ascend. Only one call at a time reads the files, so that the
// others can skip most of them.
func (x *IntentIndex) findIntents(ctx context.Context, keys []string) ([][]locatedReceipt, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	files := readUnconfirmed(x.destination, func(name string) bool {
		if cached, isCached := x.keyRanges.Load(name); isCached {
			return cached.(KeyRange).containsAny(keys)
		}
		return intentNamePattern.MatchString(name)
	})
	intents := make([][]locatedReceipt, len(keys))
	return intents, files(ctx, func(file fileContent) error {
		if count := len(file.receipts); count > 0 {
			x.keyRanges.Store(file.name,
				KeyRange{strings.Clone(file.receipts[0].Key), strings.Clone(file.receipts[count-1].Key)})
		}
		for _, intent := range file.receipts {
			if index, found := slices.BinarySearch(keys, intent.Key); found {
				intents[index] = append(intents[index], locatedReceipt{new(intent.cloneStrings()), file.name})
			}
		}
		return nil
	})
}
