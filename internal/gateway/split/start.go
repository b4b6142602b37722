package split

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// FindPredecessor returns a string shortly before key. For "" it returns "", after which a listing has all keys.
func FindPredecessor(key string) string {
	if key == "" {
		return ""
	}
	prefix := key[:len(key)-1]
	last := key[len(key)-1]
	if last <= ' ' || last > '~' {
		return prefix
	}
	return prefix + string(rune(last-1)) + "~"
}

// AddFailedPrefixes gives a new shard the failed keys before its start that may be directories with keys after it,
// such as "a" for a start at "a-b". The shard must not take those keys for removed.
func AddFailedPrefixes(ctx context.Context, source store.Store, checkpoint *wire.ListCheckpoint) error {
	start := string(checkpoint.GetLastKey())
	for length := 1; length <= len(start) && checkpoint.GetSegmentCount() == 0; length++ {
		name := start[:length]
		if name+"/" <= start || strings.HasSuffix(name, "/") {
			continue
		}
		for _, err := range source.List(ctx, store.KeyRange{StartAfter: FindPredecessor(name), LastKey: name}) {
			if failure, isFailure := errors.AsType[*store.ObjectError](err); isFailure && failure.Key == name {
				checkpoint.FailedPrefixes = append(checkpoint.FailedPrefixes, []byte(name+"/"))
			} else if err != nil && !isFailure {
				return fmt.Errorf("list the source: %w", err)
			}
		}
	}
	return nil
}
