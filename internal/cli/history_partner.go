package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/history"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxSuggestedPartnerCount bounds the destinations that the error for an unknown --partner names.
const maxSuggestedPartnerCount = 32

// A partnerSelector is the value of history's --partner. It is safe for concurrent use.
type partnerSelector struct {
	text string
	// location is nil unless text is one. Its region is the one that text states.
	location *hopcopyv1.Location
	hasMatch atomic.Bool
}

func (o *globalOptions) newPartnerSelector(ctx context.Context, text string) *partnerSelector {
	selector := &partnerSelector{text: strings.TrimSuffix(text, "/")}
	if location, err := jobspec.ParseStoreLocation(text); err == nil {
		region := location.GetRegion()
		_ = jobspec.BindLocation(ctx, location, o.getRemotes(), false) // requireMatch reports an unknown remote.
		selector.location, location.Region = location, region
	}
	return selector
}

// matchDestination tells apart the servers of one URL only if the selector names a remote.
func (s *partnerSelector) matchDestination(d history.Destination) bool {
	url, selected := strings.TrimSuffix(d.URL, "/"), history.DescribeDestination(s.location)
	isMatch := slices.Contains([]string{d.Partner, d.Region, url, d.Region + "=" + url}, s.text) ||
		selected.URL == url && cmp.Or(selected.Region, d.Region) == d.Region &&
			(s.location.GetRemote() == "" || selected.Service == d.Service)
	if isMatch {
		s.hasMatch.Store(true)
	}
	return isMatch
}

// requireMatch fails if the selector names no destination of any job. An empty result would then state that a partner
// has received nothing.
func (s *partnerSelector) requireMatch(ctx context.Context, workStores []store.Metadata) error {
	var names []string
	for i := 0; i < len(workStores) && !s.hasMatch.Load(); i++ {
		for job, err := range history.StreamJobs(workStores[i]).Iterate(ctx) {
			if err != nil || slices.ContainsFunc(job.Destinations, s.matchDestination) {
				return err
			}
			for _, d := range job.Destinations {
				name := cmp.Or(d.Partner, d.Region+"="+d.URL)
				if len(names) < maxSuggestedPartnerCount && !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	if s.hasMatch.Load() {
		return nil
	}
	return wrapExitCode(exitUsage, fmt.Errorf("--partner is %q, expected a partner, region or location in the record; "+
		"its newest destinations are %q", s.text, names))
}
