package shards

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestRunningShardsFitOneRecord(t *testing.T) {
	const gatewayCount, tasksPerGateway = 40, 32
	network := profiletest.Mesh{Names: []string{"east"}}.BuildProfile()
	for checkpointBytes, expectedCount := range map[int]int{
		1 << 10: gatewayCount * tasksPerGateway, 1 << 20: 7, 2 * maxRunningShardBytes: 1,
	} {
		f := fleet.New(network, policy.NewClock(time.Unix(1e9, 0)), &policy.Timers{}, nil)
		for index := range gatewayCount {
			f.StartGateway(&wire.GatewayRecord{
				Peer: &wire.Peer{Id: fmt.Sprint(index), Region: "east"}, Status: wire.GatewayStatus_GATEWAY_STATUS_ACTIVE,
			}, nil, nil, 0)
		}
		set := NewSet()
		set.Shards[0].Checkpoint = &wire.ListCheckpoint{OpenSentinels: make([]byte, checkpointBytes)}
		for range gatewayCount * tasksPerGateway {
			set.Shards = append(set.Shards, &wire.Shard{})
		}
		var taskCount uint64
		for range 2 {
			idleCount := Assign(set, f, "east", tasksPerGateway, func(g *fleet.Gateway, _ *wire.Shard) uint64 {
				taskCount++
				g.Record.Tasks = append(g.Record.Tasks, &wire.Task{Id: taskCount})
				return taskCount
			})
			require.Zero(t, idleCount)
			require.EqualValues(t, expectedCount, taskCount, "a checkpoint has %d bytes", checkpointBytes)
		}
	}
}
