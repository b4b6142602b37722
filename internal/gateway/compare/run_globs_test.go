package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// listRun lists the job of a watch for "run8/", and returns the error of any check of its selection.
func (f *fixture) listRun(selected *hopcopyv1.Selection, destinationRules []*hopcopyv1.FilterRule) error {
	selected.PublishLast, selected.Directories = []string{"done"}, []string{"run8/"}
	selected.CompleteOnly, selected.RequiresSentinels = true, true
	require.NoError(f.t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: "s3://data/runs"}, Selection: selected,
		Destinations: []*hopcopyv1.Location{{Rules: destinationRules}, {Rules: destinationRules}},
	}))
	if err := runListing(f.t.Context(), f.config); err != nil {
		return err
	}
	_, err := f.config.BuildSelectionReport()
	return err
}

func TestGlobOfARunIsMistypedOnlyIfItMatchesNothingInTheWholeSource(t *testing.T) {
	rules := []*hopcopyv1.FilterRule{{Glob: "Logs/", Exclude: true}}
	for name, listRun := range map[string]func(*fixture) error{
		"job":         func(f *fixture) error { return f.listRun(&hopcopyv1.Selection{Rules: rules}, nil) },
		"destination": func(f *fixture) error { return f.listRun(&hopcopyv1.Selection{}, rules) },
	} {
		for otherKey, isValid := range map[string]bool{"run7/Logs/a": true, "run9/Logs/a": true, "run7/reads": false} {
			f := newFixture(t)
			for _, key := range []string{otherKey, "run8/done", "run8/logs/b"} {
				f.source.PutObject(key, "x")
			}
			if err := listRun(f); isValid {
				require.NoError(t, err, "%s %s", name, otherKey)
			} else {
				require.ErrorContains(t, err, "differs only in letter case", name)
			}
		}
	}
}

func TestDeleteAcceptsARunWithoutAShare(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("run8/S1/reads", "x")
	f.source.PutObject("run8/done", "x")
	require.NoError(t, f.listRun(&hopcopyv1.Selection{DeleteRemoved: true},
		[]*hopcopyv1.FilterRule{{Glob: "S2/"}, {Glob: "**", Exclude: true}}))
}
