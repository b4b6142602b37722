package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startFilteredGateway is startGateway for a destination whose filter includes globs.
func startFilteredGateway(t *testing.T, url, jobID string, globs ...string) *testGateway {
	g := startGateway(t, url, jobID, "gateway")
	location := g.config.getLocation()
	for _, glob := range globs {
		location.Rules = append(location.Rules, &hopcopyv1.FilterRule{Glob: glob})
	}
	g.writers.origin = describeOrigin(g.config)
	return g
}

func (g *testGateway) cancelJob() error {
	return g.FinishJob(g.t.Context(), &wire.Pass{Number: g.topology.Pass}, &wire.FinishTask{})
}

func TestFilterOfTheLastJobIsRequiredHoweverThatJobEnded(t *testing.T) {
	for name, endJob := range map[string]func(*testGateway) error{
		"done":            (*testGateway).completeJob,
		"canceled":        (*testGateway).cancelJob,
		"without cleanup": func(*testGateway) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			url := t.TempDir()
			runJob := func(jobID string, endJob func(*testGateway) error, globs ...string) {
				g := startFilteredGateway(t, url, jobID, globs...)
				require.NoError(t, g.startListing())
				g.writeObject("S1/" + jobID)
				g.publishTopology(2, "source")
				require.NoError(t, g.startListing())
				require.NoError(t, endJob(g))
			}
			runJob("cluster-1", (*testGateway).cancelJob)
			runJob("cluster-2", endJob, "S1/")
			for _, jobID := range []string{"cluster-3", "cluster-4"} {
				unfiltered := startFilteredGateway(t, url, jobID)
				err := unfiltered.startListing()
				require.ErrorContains(t, err, "its last job had a filter")
				require.Equal(t, outcome.Fatal, outcome.ClassifyError(err))
				require.NoError(t, unfiltered.cancelJob())
			}
			runJob("cluster-5", endJob, "**")
			runJob("cluster-6", endJob)
		})
	}
}
