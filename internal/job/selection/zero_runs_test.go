package selection

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestCheckpointOfALargeFilterHoldsOnlyItsMatches(t *testing.T) {
	selected := &hopcopyv1.Selection{}
	for index := range 500 {
		selected.Rules = append(selected.Rules, &hopcopyv1.FilterRule{Glob: fmt.Sprintf("/s%03d/", index), Exclude: true})
	}
	matcher, err := Compile(selected)
	require.NoError(t, err)
	shared := NewMatchCounter(selected, matcher, "/data")
	shard, merged := shared.CloneEmpty(), shared.CloneEmpty()
	for _, key := range []string{"s100/a", "s100/b", "s103/a", "t"} {
		shard.AddVerdict(key, shard.ClassifyKey(key, false, false), true)
	}
	counts := shard.CountThrough("t")
	require.Less(t, len(counts), 10)
	AddCounts([]*MatchCounter{merged}, counts)
	expected := make([]int64, len(selected.Rules))
	expected[100], expected[103] = 2, 1
	require.Equal(t, expected, merged.CountRuleMatches())

	AddCounts([]*MatchCounter{merged}, []int64{-1 << 63})
	require.Nil(t, merged.CountRuleMatches())
}
