package source

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// newConfigBuilder returns a function that configures a list task of one gateway, whose destination has ruleCount rules.
func newConfigBuilder(t *testing.T, ruleCount int) func(pass uint32) compare.Config {
	destination := &hopcopyv1.Location{Url: "s3://copy/data"}
	for index := range ruleCount {
		destination.Rules = append(destination.Rules, &hopcopyv1.FilterRule{Glob: fmt.Sprintf("/s%d/", index), Exclude: true})
	}
	spec := &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: "s3://source/data"}, Destinations: []*hopcopyv1.Location{destination},
	}
	source := New(Config{Assignment: &wire.Assignment{Spec: spec, ChunkBytes: 1 << 20}})
	opened := &stores{source: fakestore.New(), work: fakestore.New()}
	return func(pass uint32) compare.Config {
		config, err := source.buildListingConfig(opened, &wire.Pass{Number: pass}, &wire.ListTask{}, ListingOwner{})
		require.NoError(t, err)
		return config
	}
}

func TestListTasksShareTheCompiledFilters(t *testing.T) {
	const ruleCount = 1000
	buildConfig := newConfigBuilder(t, ruleCount)
	// The first run is not measured. To compile a rule takes hundreds of allocations.
	require.Less(t, testing.AllocsPerRun(3, func() { buildConfig(1) }), float64(10*ruleCount))
}

func TestListTasksOfOnePassShareTheIndexOfTheSendersRecord(t *testing.T) {
	buildConfig := newConfigBuilder(t, 0)
	index := buildConfig(1).SendersRecord
	require.Same(t, index, buildConfig(1).SendersRecord)
	require.NotSame(t, index, buildConfig(2).SendersRecord)
}
