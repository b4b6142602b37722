package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossOfTheLeaderAndAGatewayLeavesTheInspectionToTheSendersRecord(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	s.KillLeader(time.Second)
	s.Provider.ListRunning("fast")[0].Terminate()
	s.RunUntil(func() bool {
		for _, source := range s.Provider.ListRunning("source") {
			for _, task := range source.Tasks {
				if segment := task.GetSegment(); segment.GetInspectFirst() {
					require.NotZero(t, segment.GetLostCommitsUnixNanos())
					return true
				}
			}
		}
		return false
	})
	s.requireEnd(done)
}
