package selection

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// buildFilteredSpec takes destinations of the form NAME or NAME=GLOB, separated by spaces.
func buildFilteredSpec(destinations string, jobGlobs ...string) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{}}
	for _, glob := range jobGlobs {
		spec.Selection.Rules = append(spec.Selection.Rules, &hopcopyv1.FilterRule{Glob: glob})
	}
	for destination := range strings.FieldsSeq(destinations) {
		name, glob, hasFilter := strings.Cut(destination, "=")
		location := &hopcopyv1.Location{Url: name}
		if hasFilter {
			location.Rules = []*hopcopyv1.FilterRule{{Glob: glob}}
		}
		spec.Destinations = append(spec.Destinations, location)
	}
	return spec
}

// listRefusingDestinations returns the names of the destinations that refuse next after previous.
func listRefusingDestinations(previous, next *hopcopyv1.JobSpec, recordsFilters bool) string {
	lastJobs := map[string]LastJob{}
	for index, destination := range previous.Destinations {
		last := LastJob{SelectionID: ComputeID(previous.Selection, destination)}
		if recordsFilters {
			last.Filters = DescribeFilters(previous, index)
		}
		lastJobs[destination.Url] = last
	}
	var names []string
	for index, destination := range next.Destinations {
		if CheckFilterChange(lastJobs[destination.Url], next, index) != nil {
			names = append(names, destination.Url)
		}
	}
	return strings.Join(names, " ")
}

func TestRestrictedDestinationRefusesAMissingOrMovedFilter(t *testing.T) {
	for _, test := range []struct{ name, previous, next, expected, expectedAfterOlderRelease string }{
		{"unchanged", "a b=x", "a b=x", "", ""},
		{"reordered with its filter", "a=y b=x", "b=x c a=y", "", ""},
		{"edited", "a=y b=x", "a=y b=z", "", ""},
		{"newly restricted", "a b", "a b=x", "", ""},
		{"lifted", "a b=x", "a c=x b=**", "", ""},
		{"lifted beside another unrestricted one", "a=** b=x", "a=** b=**", "", ""},
		{"omitted after it was lifted", "a=**", "a", "", "a"},
		{"shared from now on", "a=y b=x", "a=y b=y", "", ""},
		{"omitted", "a b=x", "a b", "b", "b"},
		{"shifted by an insertion", "a b=x", "a c=x b", "b", "b"},
		{"shifted by a removal", "a=y b=x", "b=y", "b", ""},
		{"exchanged", "a=y b=x", "b=y a=x", "b a", "b a"},
		{"exchanged with the rule for all keys", "a=** b=x", "b=** a=x", "b", "a"},
		{"exchanged with one of two equal filters", "a=y b=y c=x", "a=y c=y b=x", "c b", "c b"},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, jobGlobs := range [][]string{nil, {"*.bam"}} {
				previous, next := buildFilteredSpec(test.previous, jobGlobs...), buildFilteredSpec(test.next, jobGlobs...)
				require.Equal(t, test.expected, listRefusingDestinations(previous, next, true))
				require.Equal(t, test.expectedAfterOlderRelease, listRefusingDestinations(previous, next, false))
			}
		})
	}
}

func TestOtherJobGlobsCountAsAFilterOnlyInTheRecordOfAnOlderRelease(t *testing.T) {
	previous, next := buildFilteredSpec("a", "week1/"), buildFilteredSpec("a", "week2/")
	require.Empty(t, listRefusingDestinations(previous, next, true))
	require.Equal(t, "a", listRefusingDestinations(previous, next, false))
	require.Empty(t, listRefusingDestinations(previous, buildFilteredSpec("a=**", "week2/"), false))
}

func TestUnreadableRecordRefusesAMissingFilterOnlyBesideOtherFilters(t *testing.T) {
	last := LastJob{IsUnreadable: true}
	require.NoError(t, CheckFilterChange(last, buildFilteredSpec("a b"), 1))
	require.NoError(t, CheckFilterChange(last, buildFilteredSpec("a=x b=y"), 1))
	require.ErrorAs(t, CheckFilterChange(last, buildFilteredSpec("a=x b"), 1), new(MistakeError))
}
