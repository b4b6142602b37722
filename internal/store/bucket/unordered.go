package bucket

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket/rangelist"
)

const sortRunBytes = 64 * units.MiB

// A sortedLister lists names in byte order, whatever order the server uses.
type sortedLister struct {
	client Client
	// isUnordered means that the server has listed names in another order than that of their bytes.
	isUnordered atomic.Bool
	// orderProbe is nil for a provider's own service, which documents its order.
	orderProbe *orderProbe
	budget     rangelist.Budget
}

// streamObjects is StreamObjects for any server. One that keeps objects in a file system may list "a/b" before "a.md5".
// Once that is seen, each listing reads the whole prefix sequentially and sorts it. The error is store.ErrUnordered
// only if a key was omitted before then.
func (l *sortedLister) streamObjects(request ListRequest) pipeline.Stream[store.Object] {
	return func(ctx context.Context, emit func(store.Object) error) error {
		lastName := request.StartAfter
		emittedCount := 0
		if !l.isUnordered.Load() {
			err := l.listInRanges(ctx, request, func(object store.Object) error {
				lastName = object.Key
				emittedCount++
				return emit(object)
			})
			if !errors.Is(err, store.ErrUnordered) {
				return err
			}
			l.isUnordered.Store(true)
		}
		return l.sortObjects(ctx, request, func(object store.Object) error {
			if object.Key > lastName {
				return emit(object)
			}
			emittedCount--
			if emittedCount < 0 {
				return fmt.Errorf("%w: a key before %q came later", store.ErrUnordered, lastName)
			}
			return nil
		})
	}
}

// listInRanges is StreamObjects that also detects disorder at the start of each range, and at the end of the last.
func (l *sortedLister) listInRanges(ctx context.Context, request ListRequest, emit func(store.Object) error) error {
	if l.orderProbe == nil {
		return streamRanges(l.client, request, &l.budget)(ctx, emit)
	}
	start, err := l.orderProbe.chooseStart(ctx, request)
	if err != nil {
		return convertListingError(err)
	}
	widened := ListRequest{Prefix: request.Prefix, StartAfter: start, LastName: request.LastName}
	return streamRanges(l.orderProbe, widened, &l.budget)(ctx, func(object store.Object) error {
		if object.Key <= request.StartAfter {
			return nil
		}
		if request.LastName != "" && object.Key > request.LastName {
			if _, err := l.orderProbe.checkBoundary(ctx, request.Prefix, request.LastName, object.Key); err != nil {
				return convertListingError(err)
			}
		}
		return emit(object)
	})
}

// IsUnordered implements store.OrderReporter.
func (l *sortedLister) IsUnordered() bool { return l.isUnordered.Load() }

// sortObjects does not send request.StartAfter, whose meaning depends on the server's order.
func (l *sortedLister) sortObjects(ctx context.Context, request ListRequest, emit func(store.Object) error) error {
	sorter := extsort.New(int(sortRunBytes))
	defer sorter.Close()
	next := ListRequest{Prefix: request.Prefix}
	for isLast := false; !isLast; isLast = next.Token == "" {
		page, err := fetchPage(ctx, l.client, next)
		if err != nil {
			return err
		}
		for _, object := range page.Objects {
			if object.Key <= request.StartAfter {
				continue
			}
			// The space sorts before every hexadecimal digit, so the values sort like their keys.
			encoded, err := json.Marshal(object)
			value := hex.EncodeToString([]byte(object.Key)) + " " + string(encoded)
			if err := errors.Join(err, sorter.AddValue(value)); err != nil {
				return err
			}
		}
		next.Token = page.NextToken
	}
	if err := sorter.FinishInput(); err != nil {
		return err
	}
	previousKey := ""
	return sorter.VisitValues(func(value string) error {
		var object store.Object
		keyText, encoded, _ := strings.Cut(value, " ")
		key, err := hex.DecodeString(keyText) // JSON alters a key that is not UTF-8.
		if err = errors.Join(err, json.Unmarshal([]byte(encoded), &object)); err != nil || string(key) == previousKey {
			return err
		}
		object.Key, previousKey = string(key), string(key)
		return emit(object)
	})
}
