package simulation

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	objectstore "github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Archive is the offline tier of an Object. Its restores are bulk, and its restored copy does not expire.
type Archive struct {
	Tier            objectstore.Archive
	RestoreDuration time.Duration

	// readyTime is zero before the request, which the pass requestingPass has made.
	readyTime      time.Time
	requestingPass uint32
}

// requestRestores reports whether the grant has paid for the restores of the segments from start up to end.
func (g *Gateway) requestRestores(task *Task, start, end uint64) (isPaid bool) {
	plan := task.GetList().RestorePlan
	for index := start; index < end && plan != nil; index++ {
		object := g.data.getSegment(index).object
		if archive := object.Archive; archive != nil && archive.readyTime.IsZero() {
			price := archive.Tier.GetRestorePrice(true)
			if !g.payForRequests(price.ComputeFee(object.KeyCount, units.Bytes(object.Size), int(plan.Days), true)) {
				return false
			}
			archive.readyTime, archive.requestingPass = g.s.Now.Add(archive.RestoreDuration), task.Pass.Number
		}
	}
	return true
}

// describeArchive adds the volume of an archived object to listed, and defers the object once the job has a plan.
func (g *Gateway) describeArchive(task *Task, listed *wire.Segment) {
	object := g.data.getSegment(listed.Index).object
	archive := object.Archive
	if archive == nil || !listed.HasWork {
		return
	}
	volume := &hopcopyv1.ArchiveVolume{
		Tier: hopcopyv1.ArchiveTier(archive.Tier), Objects: object.KeyCount, Bytes: object.Size,
	}
	listed.Archives = append(listed.Archives, volume)
	switch {
	case archive.readyTime.IsZero() || archive.requestingPass == task.Pass.Number:
	case g.s.Now.Before(archive.readyTime):
		volume.State = hopcopyv1.RestoreState_RESTORE_STATE_IN_PROGRESS
	default:
		volume.State = hopcopyv1.RestoreState_RESTORE_STATE_RESTORED
	}
	if volume.IsOffline() && task.GetList().RestorePlan != nil {
		listed.HasWork, listed.Demands, listed.Listed, listed.Counts = false, nil, nil, nil
	}
}
