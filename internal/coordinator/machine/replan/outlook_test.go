package replan

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestOutageBlocksOnlyAJobWithFewOtherSubsets(t *testing.T) {
	for otherBytes, expected := range map[int64]bool{0: true, 20: true, 100: false} {
		r := &Request{job: Job{Partition: Partition{Separation: &wire.Separation{DownMask: 0b10}}}}
		r.job.Expected.Demands = []*wire.Demand{
			{DestinationMask: 0b11, Payload: &wire.Volume{Bytes: 100}},
			{DestinationMask: 0b01, Payload: &wire.Volume{Bytes: otherBytes}},
		}
		assert.Equal(t, expected, isBlockedByOutage(r), otherBytes)
	}
}
