package separation

import (
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// catchUp is the progress of a pass toward serving its separated destinations.
type catchUp struct {
	// isEnding is set once the last segments of the other destinations are assigned.
	isEnding bool
	// isRelisting stops the tasks, because an unlisted destination has returned.
	isRelisting bool
	// exhaustedMask holds the destinations that have got all that this pass can give them.
	exhaustedMask uint32
}

// IsRelisting reports whether no segment may be assigned, because another pass is about to start.
func (c *Controller) IsRelisting() bool { return c.catchUp.isRelisting }

// GetTrailingMask returns the separated destinations that may join new tasks.
func (c *Controller) GetTrailingMask() uint32 {
	if c.catchUp.isEnding {
		return 0
	}
	return c.job.Record.Separation.GetTrailingMask()
}

// FinishServed keeps separated destinations from delaying the end of the others, and then starts their catch-up.
func (c *Controller) FinishServed() {
	j := c.job
	switch current := j.Record.Separation; {
	case current == nil:
	case c.catchUp.isRelisting:
		j.RepeatPassWithDeferredWork()
	case j.Pass.IsQueueFinished():
		c.startCatchUp()
	case isThrottled(current) && !j.Dispatcher.Queue.Ready.HasUnassignedPayload() && dispatch.HasTrailingTask(j.Dispatcher):
		next := proto.CloneOf(current)
		next.LastRevokedTaskId = j.Progress.LastTaskId
		c.setSeparation(next)
		c.catchUp.isEnding = true
	}
}

// startCatchUp serves the separated destinations once the others have their markers, because a catch-up that fails
// may pause the job at once. Unlisted destinations need another pass.
func (c *Controller) startCatchUp() {
	j := c.job
	current := j.Record.Separation
	isOverdue := j.Clock.Since(j.Dispatcher.LastProgress) > j.Timers.FleetChangeDelay+j.Timers.Replacement
	switch {
	case j.Pass.FindPendingMask()|current.UnlistedMask != 0 && j.Pass.AwaitsMarkers() && !isOverdue:
	case j.Pass.NeedsRepeat() && current.DownMask != 0 && c.mayOmitDestinations():
		// The others get their markers only in the next pass.
		if j.RepeatPassWithDeferredWork() {
			c.setSeparation(&wire.Separation{DownMask: current.DownMask, UnlistedMask: current.DownMask})
		}
	case current.GetSeparatedMask() != current.UnlistedMask:
		c.RejoinAll()
		c.catchUp.exhaustedMask |= ^current.GetSeparatedMask()
	default:
		c.StartUnlistedPass()
	}
}

// StartUnlistedPass lists again, with all destinations, once no task is left.
func (c *Controller) StartUnlistedPass() {
	c.job.Record.ListsAllDestinations = c.job.RepeatPassWithDeferredWork()
}
