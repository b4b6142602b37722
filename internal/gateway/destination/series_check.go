package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A series is the directories of one parent whose names differ only in their numbers, such as inbox/41 and inbox/42. Their
// records bind a job of any cluster to a new one. Other siblings are not opened, because they may be unrelated mounts.

const (
	// maxSeriesLength bounds the members whose records a job reads, and exceeds the weeks of a year.
	maxSeriesLength = 64
	// maxSiblingCount bounds the listing of the parent.
	maxSiblingCount = 10_000
)

// A seriesMember holds the records of one directory. Each may be nil.
type seriesMember struct {
	url        string
	marker     *receipt.Marker
	withdrawal *selection.Withdrawal
}

// checkSeries applies the newest filter and the newest withdrawal of the series to a destination without records. It
// ignores what it may not read, because the job's credentials need not grant access to it.
func (c *destinationLocker) checkSeries(ctx context.Context) error {
	urls, err := c.listSeries(ctx)
	if err != nil {
		return fmt.Errorf("list the directories beside the destination: %w", err)
	}
	members := make([]seriesMember, len(urls))
	err = pipeline.VisitIndexes(ctx, len(urls), len(urls), func(ctx context.Context, i int) (err error) {
		members[i], err = c.readSeriesMember(ctx, urls[i])
		return err
	})
	if err != nil {
		return err
	}
	var delivered, withdrawn seriesMember
	for _, m := range members {
		if m.marker != nil && (delivered.marker == nil || m.marker.CompletionTime.After(delivered.marker.CompletionTime)) {
			delivered = m
		}
		if m.withdrawal != nil && m.mayHavePartner(c.config.getLocation().GetPartner()) &&
			(withdrawn.withdrawal == nil || m.withdrawal.Time.After(withdrawn.withdrawal.Time)) {
			withdrawn = m
		}
	}
	spec := c.config.Assignment.GetSpec()
	url, refusal := withdrawn.url, withdrawn.withdrawal.CheckJob(spec, c.config.Index, "")
	if refusal == nil && delivered.marker != nil && len(c.config.getLocation().GetRules()) == 0 {
		last := selection.LastJob{Filters: delivered.marker.Filters}
		url, refusal = delivered.url, selection.CheckFilterChange(last, spec, c.config.Index)
	}
	if refusal != nil {
		return outcome.WithClass(outcome.Fatal, fmt.Errorf("the destination follows directory %q: %w", url, refusal))
	}
	return nil
}

// mayHavePartner is false only if both partner and that of the last job are known, and differ.
func (m seriesMember) mayHavePartner(partner string) bool {
	return partner == "" || m.marker == nil || m.marker.Filters == nil ||
		cmp.Or(m.marker.Filters.Partner, partner) == partner
}

// listSeries returns the URLs of the members with the highest numbers, without the job's own destinations.
func (c *destinationLocker) listSeries(ctx context.Context) (urls []string, _ error) {
	url := c.config.getLocation().GetUrl()
	ancestors := storeurl.ListAncestors(url)
	if len(ancestors) == 0 {
		return nil, nil
	}
	parentURL := ancestors[len(ancestors)-1]
	ownName, _ := storeurl.CutLocation(parentURL, strings.TrimSuffix(url, "/"))
	ownPattern := storeurl.MaskNumbers(ownName)
	if !strings.Contains(ownPattern, "0") {
		return nil, nil
	}
	if path, isDirectory := storeurl.GetDirectory(parentURL); isDirectory && unix.Access(path, unix.R_OK) != nil {
		return nil, nil // The store takes a missing root for an outage.
	}
	parent, err := c.config.OpenAncestor(ctx, parentURL)
	if err != nil {
		return nil, selectTransientError(ctx, err)
	}
	defer parent.Close()
	listingCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	siblingCount := 0
	err = store.VisitChildren(listingCtx, parent, "", func(name string) {
		if siblingCount++; siblingCount > maxSiblingCount {
			cancel()
		} else if storeurl.MaskNumbers(name) == ownPattern {
			urls = append(urls, strings.TrimSuffix(parentURL, "/")+"/"+strings.TrimSuffix(name, "/"))
		}
	})
	if err = selectTransientError(ctx, err); err != nil && siblingCount <= maxSiblingCount {
		return nil, err
	}
	destinations := c.config.Assignment.GetSpec().ListAllDestinations()
	urls = slices.DeleteFunc(urls, func(url string) bool {
		return slices.ContainsFunc(destinations,
			func(destination *hopcopyv1.Location) bool { return storeurl.IsSameLocation(destination.GetUrl(), url) })
	})
	slices.SortFunc(urls, func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) })
	urls = slices.Compact(urls)
	return urls[:min(len(urls), maxSeriesLength)], nil
}

func (c *destinationLocker) readSeriesMember(ctx context.Context, url string) (seriesMember, error) {
	member := seriesMember{url: url}
	root, err := c.config.OpenAncestor(ctx, url)
	if err == nil {
		defer root.Close()
		var markerErr error
		member.marker, markerErr = receipt.ReadMarker(ctx, root)
		member.withdrawal, err = receipt.ReadWithdrawal(ctx, root)
		err = errors.Join(markerErr, err)
	}
	if err = selectTransientError(ctx, err); err != nil {
		return member, fmt.Errorf("read the last job of directory %q: %w", url, err)
	}
	return member, nil
}

// selectTransientError returns nil for an error that a retry would repeat, such as a denied request.
func selectTransientError(ctx context.Context, err error) error {
	if errors.Is(err, store.ErrOutage) {
		return err
	}
	return ctx.Err()
}
