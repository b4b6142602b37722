// Package rangelist lists many key ranges of a bucket at once, and returns their objects in order.
// It needs no knowledge of the names. See journal/parallel-listing.md and journal/listing-cost.md.
package rangelist

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxWindowBytesPerRequest times the concurrency bounds the window: the memory of waiting pages beyond which only
	// the ranges near the consumer continue. A range is near if the pages before it fill less than 1/nearDivisor of that.
	maxWindowBytesPerRequest = 1360 << 10
	nearDivisor              = 8
	// windowGrowthFactor times a page for which the consumer has waited is added to the window.
	windowGrowthFactor = 2
	// maxPlainBytes is the memory of waiting pages beyond which further ones are compressed.
	maxPlainBytes = 8 << 20
	// endOfNames follows every name, because UTF-8 does not use it.
	endOfNames = "\xff"
)

// Config describes one listing.
type Config struct {
	// Prefix starts every name.
	Prefix string
	// StartAfter precedes the first name. It may be empty.
	StartAfter string
	// LastName, if not empty, ends the listing with the first name after it.
	LastName string
	// Concurrency bounds the requests in flight.
	Concurrency int
	// Budget bounds the splits.
	Budget *Budget
	// CanSplit reports whether the server can start a listing at a name. It is called after the first page.
	CanSplit func() bool
	// OpenRange returns a reader of the names after startAfter. It may also return earlier names.
	OpenRange func(startAfter string) PageReader
}

// A PageReader returns the next page of a listing.
type PageReader func(ctx context.Context) (Page, error)

// Page is the result of one request.
type Page struct {
	// Objects ascend in byte order of their names. There may be none.
	Objects []store.Object
	IsLast  bool
	// ProbeCount is the number of further requests that the start of a range has needed.
	ProbeCount int
}

// A keyRange is a sequential listing that continues until it has returned the first object of the next range. The
// ranges therefore leave no gap in the server's own order, even if it starts a listing later than requested.
type keyRange struct {
	readPage   PageReader
	startAfter string
	// firstName and lastName are empty until the range has an object.
	firstName, lastName string
	// bound is the name after which the range is expected to have no objects of its own.
	bound string
	pages []bufferedPage
	// pageCount counts the pages since the range was opened or split.
	pageCount int
	// nameHashes describes the last page until that has overlapped the next range, which is then successor.
	nameHashes              []uint64
	successor               *keyRange
	isFetching, isExhausted bool
}

type pageResult struct {
	keyRange *keyRange
	page     bufferedPage
	// firstName and lastName are empty for an empty page.
	firstName, lastName string
	nameHashes          []uint64
	// ownShare is the share of the page's names that do not follow the range's bound.
	ownShare   float64
	probeCount int
	latency    time.Duration
	isLast     bool
	err        error
}

type lister struct {
	Config
	ranges        []*keyRange
	codec         pageCodec
	bufferedBytes int
	requestCount  int
	// hasFoundEnd means that a range has reached the end of the listing.
	hasFoundEnd bool
	// windowBytes grows only while the consumer waits, so a slow consumer keeps it small.
	windowBytes int
	// emittedNames holds the last name of each of the latest emitted pages.
	emittedNames []string
	// stride is that of rangePageCount pages. It is zero until two pages are emitted.
	stride         stride
	rangePageCount int
	results        chan pageResult
	fetchers       sync.WaitGroup
}

// StreamObjects returns the objects of a listing in byte order of their names.
func StreamObjects(config Config) pipeline.Stream[store.Object] {
	return func(ctx context.Context, emit func(store.Object) error) error {
		l := &lister{Config: config, codec: newPageCodec()}
		l.results = make(chan pageResult, config.Concurrency)
		l.LastName = cmp.Or(config.LastName, config.Prefix+endOfNames)
		l.ranges = []*keyRange{l.openRange(trimToPlainName(config.StartAfter), l.LastName)}
		lastName := config.StartAfter
		return l.streamPages(ctx, func(page bufferedPage) error {
			objects, err := l.codec.restorePage(page)
			if err != nil {
				return err
			}
			for i := range objects {
				if objects[i].Key <= lastName || lastName > max(l.LastName, config.StartAfter) {
					continue
				}
				lastName = objects[i].Key
				if err := emit(objects[i]); err != nil {
					return err
				}
			}
			l.recordPageEnd(lastName)
			return nil
		})
	}
}

func (l *lister) openRange(startAfter, bound string) *keyRange {
	return &keyRange{readPage: l.OpenRange(startAfter), startAfter: startAfter, bound: bound}
}

// streamPages emits the pages of all ranges in order. Those of adjacent ranges overlap.
func (l *lister) streamPages(ctx context.Context, emit func(bufferedPage) error) error {
	defer l.fetchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		l.requestPages(ctx)
		var err error
		switch head := l.ranges[0]; {
		case len(l.results) > 0:
			err = l.addPage(<-l.results)
		case len(head.pages) > 0:
			page := head.pages[0]
			head.pages = slices.Delete(head.pages, 0, 1)
			l.bufferedBytes -= page.sizeBytes
			err = emit(page)
		case head.isFetching || !l.isComplete(0):
			result := <-l.results
			if len(l.emittedNames) > 0 { // Many consumers need only the first page.
				l.windowBytes += windowGrowthFactor * result.page.sizeBytes
			}
			err = l.addPage(result)
		case len(l.ranges) == 1:
			return nil
		default:
			l.ranges = slices.Delete(l.ranges, 0, 1)
		}
		if err != nil {
			return err
		}
	}
}

// isComplete reports whether a range has reached the end of the listing or the first object of the next range.
func (l *lister) isComplete(index int) bool {
	r := l.ranges[index]
	for !r.isExhausted && r.successor == nil && index+1 < len(l.ranges) {
		next := l.ranges[index+1]
		if next.firstName == "" || r.lastName < next.firstName {
			return false
		}
		if slices.Contains(r.nameHashes, xxhash.Sum64String(next.firstName)) {
			r.successor = next
			r.nameHashes = nil
		} else {
			l.mergeNextRange(index) // That object was deleted, or the server has another order.
		}
	}
	return r.isExhausted || r.successor != nil
}

// mergeNextRange discards the range after index, whose names the range at index then lists.
func (l *lister) mergeNextRange(index int) {
	next := l.ranges[index+1]
	for _, page := range next.pages {
		l.bufferedBytes -= page.sizeBytes
	}
	l.ranges[index].bound = next.bound
	l.ranges = slices.Delete(l.ranges, index+1, index+2)
}

// requestPages gives the free request slots to the incomplete ranges that are nearest to the consumer.
func (l *lister) requestPages(ctx context.Context) {
	windowBytes := min(l.windowBytes, maxWindowBytesPerRequest*l.Concurrency)
	nearBytes := windowBytes / nearDivisor
	precedingBytes := 0
	activeCount := 0
	for index := 0; index < len(l.ranges) && max(l.requestCount, activeCount) < l.Concurrency; index++ {
		r := l.ranges[index]
		for _, page := range r.pages {
			precedingBytes += page.sizeBytes
		}
		isAwaited := index == 0 && len(r.pages) == 0
		if !isAwaited &&
			(l.bufferedBytes >= windowBytes && precedingBytes >= nearBytes || l.bufferedBytes >= windowBytes+2*nearBytes) {
			return
		}
		if !r.isFetching && !l.isComplete(index) && !l.isWaitingForNext(index) {
			l.splitRange(index)
			l.fetchPage(ctx, r)
		}
		if r.isFetching {
			activeCount++
		}
	}
}

// isWaitingForNext reports whether a range has passed the start of the next one, whose first page is in flight.
// It removes the passed ranges that have not started.
func (l *lister) isWaitingForNext(index int) bool {
	r := l.ranges[index]
	for index+1 < len(l.ranges) {
		next := l.ranges[index+1]
		if next.firstName != "" || r.lastName < next.startAfter {
			return false
		}
		if next.isFetching {
			return true
		}
		l.Budget.addWaste(-1)
		l.mergeNextRange(index)
	}
	return false
}

func (l *lister) fetchPage(ctx context.Context, r *keyRange) {
	r.isFetching = true
	l.requestCount++
	compresses := l.bufferedBytes > maxPlainBytes
	bound := r.bound
	l.fetchers.Go(func() {
		startTime := time.Now()
		page, err := r.readPage(ctx)
		result := pageResult{keyRange: r, isLast: page.IsLast, probeCount: page.ProbeCount, err: err}
		result.latency = time.Since(startTime)
		if objects := page.Objects; err == nil && len(objects) > 0 {
			ownCount := sort.Search(len(objects), func(i int) bool { return objects[i].Key > bound })
			result.ownShare = float64(ownCount) / float64(len(objects))
			result.firstName, result.lastName = objects[0].Key, objects[len(objects)-1].Key
			result.nameHashes = make([]uint64, len(objects))
			for i := range objects {
				result.nameHashes[i] = xxhash.Sum64String(objects[i].Key)
			}
			result.page = l.codec.bufferPage(objects, compresses)
		}
		l.results <- result
	})
}

func (l *lister) addPage(result pageResult) error {
	if result.err != nil {
		return result.err
	}
	r := result.keyRange
	r.isFetching = false
	r.isExhausted = result.isLast
	r.pageCount++
	l.requestCount--
	l.Budget.addWaste(float64(result.probeCount))
	index := slices.Index(l.ranges, r)
	if index < 0 {
		return nil
	}
	isFirstPage := r.firstName == ""
	if result.firstName != "" {
		r.firstName = cmp.Or(r.firstName, result.firstName)
		r.nameHashes = result.nameHashes
		r.lastName = result.lastName
		r.isExhausted = r.isExhausted || r.lastName > l.LastName
	}
	l.hasFoundEnd = l.hasFoundEnd || r.isExhausted
	isEmpty := r.firstName > r.bound || r.firstName == "" && r.isExhausted
	if isFirstPage && isEmpty && index > 0 {
		l.ranges = slices.Delete(l.ranges, index, index+1)
		return nil
	}
	if result.firstName != "" {
		l.settleWaste(isFirstPage && index > 0, result)
	}
	r.pages = append(r.pages, result.page)
	l.bufferedBytes += result.page.sizeBytes
	return nil
}
