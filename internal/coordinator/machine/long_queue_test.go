package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// queueJobs submits count jobs that share a directory, of which all but the first wait without a VM.
func (s *scenario) queueJobs(count int) {
	for index := range count {
		spec := proto.CloneOf(s.spec)
		spec.Selection = &hopcopyv1.Selection{Directories: []string{"run/", fmt.Sprintf("week%d/", index)}}
		s.submitJob(spec)
	}
}

func TestAssignmentNamesNoQueuedJob(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.queueJobs(20)
	s.RunFor(2 * time.Second)
	require.Len(t, s.Jobs, 20)
	assignment := s.Provider.ListRunning("east")[0].Assignment
	require.NotNil(t, assignment.GetSpec())
	require.Empty(t, assignment.UnfinishedJobIds)
}

// The number of allocations measures the work without a clock.
func TestWorkOfANewLeaderIsLinearInTheQueue(t *testing.T) {
	countAllocations := func(jobCount int) float64 {
		s := newSimulator(t, 1, buildProfile(nil))
		_, spec := s.addDataset(units.TB, 200, computeCap(units.TB, 2))
		for index := range jobCount {
			spec = proto.CloneOf(spec)
			spec.Selection = &hopcopyv1.Selection{Directories: []string{fmt.Sprintf("run%d/", index)}}
			s.submitJob(spec)
		}
		s.Step()
		return testing.AllocsPerRun(1, s.ElectLeader)
	}
	require.Less(t, countAllocations(400), 5*countAllocations(100))
}
