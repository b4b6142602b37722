package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestFailedObjectsAreNotCountedAsDelivered(t *testing.T) {
	pass := NewPassProgress(1)
	demands := []*wire.Demand{{DestinationMask: 1, Payload: &wire.Volume{Objects: 4, Bytes: 400}}}
	countFinishedSegment(pass, &wire.Segment{Demands: demands},
		1, &wire.TaskResult{FailedObjects: 3, Verified: []*wire.Volume{{Objects: 1, Bytes: 100}}})
	assert.EqualValues(t, 100, pass.Destinations[0].DeliveredBytes)

	countFinishedSegment(pass, &wire.Segment{Demands: demands}, 1, &wire.TaskResult{})
	assert.EqualValues(t, 500, pass.Destinations[0].DeliveredBytes, "a staged range")
	countFinishedSegment(pass, &wire.Segment{DependencyCount: 1, Listed: &wire.Volume{Bytes: 400}}, 1,
		&wire.TaskResult{FailedObjects: 1})
	assert.EqualValues(t, 100, pass.Destinations[0].DeliveredBytes, "its completion has failed")
}

func TestSimultaneousFailuresDelayTheRetryOnce(t *testing.T) {
	var retry Retry
	now := time.Unix(1e9, 0)
	outage := &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE, Cause: "status 503"}
	for range 10 {
		retry.recordFailure(outage, 0, now)
	}
	assert.Equal(t, "status 503", retry.Cause)
	assert.Equal(t, now.Add(initialRetryDelay), retry.nextAttempt)
	retry.recordFailure(outage, 0, retry.nextAttempt)
	assert.Equal(t, now.Add(3*initialRetryDelay), retry.nextAttempt)
}

func TestPassRemembersThatAPathFailedInItsListing(t *testing.T) {
	pass := &wire.PassProgress{Listed: &wire.Volume{}}
	countListedSegment(pass, &wire.Segment{Listed: &wire.Volume{Objects: 1}})
	assert.False(t, pass.HasListingFailures)
	countListedSegment(pass, &wire.Segment{Listed: &wire.Volume{Objects: 1}, Failed: &wire.Volume{Objects: 1}})
	countListedSegment(pass, &wire.Segment{Listed: &wire.Volume{Objects: 1}})
	assert.True(t, pass.HasListingFailures)
}
