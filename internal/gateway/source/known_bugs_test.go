package source

// Each of these tests passes only while the bug that it describes exists.

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestKnownBug160AliasAboveTheSourceIsMissedIfItDeniesAccess(t *testing.T) {
	ancestor := fakestore.New()
	owner := receipt.Owner{Origin: receipt.Origin{JobID: "job"}}
	require.NoError(t, receipt.WriteOwner(t.Context(), ancestor.WriteMetadata, owner))
	var accessErr error
	s := &Source{config: Config{
		JobID: "job",
		Assignment: &wire.Assignment{Spec: &hopcopyv1.JobSpec{
			Source:       &hopcopyv1.Location{Region: "west", Url: "s3://data/run/sub", Endpoint: "http://first"},
			Destinations: []*hopcopyv1.Location{{Region: "east", Url: "s3://data/run", Endpoint: "http://second"}},
		}},
		GetAncestorStore: func(string) (store.Store, error) { return ancestor, accessErr },
	}}
	require.ErrorContains(t, s.checkSourceAliases(t.Context(), fakestore.New()), "are one server")

	accessErr = store.ErrUnavailable
	require.NoError(t, s.checkSourceAliases(t.Context(), fakestore.New()))
}
