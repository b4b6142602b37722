package bucket

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// ChildLister is implemented by the Client of a protocol whose servers may not list in byte order.
type ChildLister interface {
	// ListFirstChildren returns the first few names that start with prefix, each cut after its next "/".
	ListFirstChildren(ctx context.Context, prefix string) ([]string, error)
}

// An orderProbe finds the disorder that a listing skips when it starts in the middle. A server that walks directories
// departs from byte order only between "D/" and a sibling such as "D.md5", whose next byte is below "/".
// See journal/listing-order.md.
type orderProbe struct {
	Client
	children ChildLister
	// isOrdered means that the server has listed such a pair in byte order.
	isOrdered atomic.Bool
	// isolatedDirectories holds each D that is known to be a directory without such a sibling.
	isolatedDirectories sync.Map
	// probes lets the listings that start together share the requests for their common stems.
	probes singleflight.Group
}

// ListPage returns store.ErrUnordered if the server's order matters at request.StartAfter.
func (p *orderProbe) ListPage(ctx context.Context, request ListRequest) (Page, error) {
	page, err := p.Client.ListPage(ctx, request)
	if err != nil || request.Token != "" || len(page.Objects) == 0 {
		return page, err
	}
	page.probeCount, err = p.checkBoundary(ctx, request.Prefix, request.StartAfter, page.Objects[0].Key)
	return page, err
}

// checkBoundary returns store.ErrUnordered if a name up to boundary may follow nextName, which is the first name after
// boundary that the server has listed.
func (p *orderProbe) checkBoundary(ctx context.Context, prefix, boundary, nextName string) (probeCount int, _ error) {
	stems, err := p.probeStems(ctx, ListRequest{Prefix: prefix, StartAfter: boundary}, func(end int) bool {
		if !strings.HasPrefix(nextName, boundary[:end]+"/") {
			return false
		}
		_, isKnown := p.isolatedDirectories.Load(boundary[:end])
		return !isKnown
	})
	return len(stems), err
}

// chooseStart returns a name that precedes all names after request.StartAfter in the server's order too.
func (p *orderProbe) chooseStart(ctx context.Context, request ListRequest) (string, error) {
	start := request.StartAfter
	directories, err := p.probeStems(ctx, request, func(end int) bool { return end == len(start) || start[end] <= '/' })
	for _, directory := range directories {
		if !strings.HasPrefix(start, directory+"/") && !p.isOrdered.Load() {
			return directory, err
		}
	}
	return start, err
}

// probeStems probes the prefixes of request.StartAfter whose length isStem accepts.
// It returns those that are directories, shortest first.
func (p *orderProbe) probeStems(ctx context.Context, request ListRequest, isStem func(end int) bool) ([]string, error) {
	var stems []string
	for end := len(request.Prefix) + 1; end <= len(request.StartAfter) && !p.isOrdered.Load(); end++ {
		if isStem(end) && fs.ValidPath(request.StartAfter[:end]) { // No other name is a directory, and MinIO rejects it.
			stems = append(stems, request.StartAfter[:end])
		}
	}
	err := pipeline.VisitIndexes(ctx, len(stems), callConcurrency, func(ctx context.Context, index int) error {
		isDirectory, err := shareKeyedCall(ctx, &p.probes, stems[index],
			func() (bool, error) { return p.probeStem(ctx, stems[index]) })
		if !isDirectory {
			stems[index] = ""
		}
		return err
	})
	return slices.DeleteFunc(stems, func(stem string) bool { return stem == "" }), err
}

func (p *orderProbe) probeStem(ctx context.Context, stem string) (isDirectory bool, _ error) {
	if _, isKnown := p.isolatedDirectories.Load(stem); isKnown {
		return true, nil
	}
	names, err := p.children.ListFirstChildren(ctx, stem)
	isBelow := func(name string) bool { return strings.HasPrefix(name, stem+"/") }
	if err != nil || !slices.ContainsFunc(names, isBelow) {
		return false, err
	}
	if !slices.ContainsFunc(names, func(name string) bool { return name > stem && name < stem+"/" }) {
		p.isolatedDirectories.Store(stem, true)
		return true, nil
	}
	page, err := p.Client.ListPage(ctx, ListRequest{Prefix: stem})
	for _, object := range page.Objects {
		if isBelow(object.Key) {
			return true, fmt.Errorf("%w: %q precedes the siblings of its directory", store.ErrUnordered, object.Key)
		} else if object.Key != stem {
			p.isOrdered.Store(true)
			break
		}
	}
	return true, err
}
