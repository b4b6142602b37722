// Package restore prices and schedules the restores of archived objects. It does no I/O. See journal/restores.md.
package restore

import (
	"math"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	day = 24 * time.Hour
	// MinDays is the lifetime of a restored copy for the shortest plans.
	MinDays = 1
	// A job lists again after as long as it has waited so far, within these bounds.
	minCheckInterval, maxCheckInterval = 2 * time.Second, 12 * time.Hour
	// intervalsPerListing keeps a job without VMs for most of its wait.
	intervalsPerListing = 4
	// A restored copy outlasts transferTimeFactor times the plan's duration, and an outage of outageAllowance.
	transferTimeFactor = 2
	outageAllowance    = 6 * time.Hour
)

// Needs is what a listing has found to restore.
type Needs struct {
	Volumes []*hopcopyv1.ArchiveVolume
	Tier    hopcopyv1.RestoreTier
	// SourceFees may be nil.
	SourceFees *hopcopyv1.RequestFees
}

func (n Needs) getPrice(volume *hopcopyv1.ArchiveVolume) store.RestorePrice {
	archive := store.ArchiveUnknown
	if volume.Tier >= 0 && volume.Tier <= hopcopyv1.ArchiveTier(store.MaxArchive) {
		archive = store.Archive(volume.Tier)
	}
	return archive.GetRestorePrice(n.Tier == hopcopyv1.RestoreTier_RESTORE_TIER_BULK).
		AddReplication(units.USDPerGB(n.SourceFees.GetReplicationUsdPerGb()))
}

func isUnrequested(volume *hopcopyv1.ArchiveVolume) bool {
	return volume.State == hopcopyv1.RestoreState_RESTORE_STATE_NOT_REQUESTED
}

// BuildPlan returns the size, the fee and the waiting time for copies that last days.
// The fee is an upper bound, because it extends each copy that is already requested.
func (n Needs) BuildPlan(days int) *hopcopyv1.RestorePlan {
	requestTime := time.Duration(n.CountUnrequested()/store.MaxRestoreRate) * time.Second
	plan := &hopcopyv1.RestorePlan{Days: int32(days), WaitSeconds: (requestTime + n.computeMaxDuration()).Seconds()}
	plan.Objects, plan.Bytes = hopcopyv1.SumOfflineVolumes(n.Volumes)
	for _, volume := range n.Volumes {
		fee := n.getPrice(volume).ComputeFee(volume.Objects, units.Bytes(volume.Bytes), days, isUnrequested(volume))
		plan.FeeNanodollars += int64(fee)
	}
	return plan
}

// SumWaitCost returns the cost of the listings and the coordinators during the wait of plan.
func SumWaitCost(plan *hopcopyv1.RestorePlan) units.Money {
	return units.Money(plan.CheckNanodollars*int64(plan.CheckCount) + plan.CoordinatorNanodollars)
}

// CountUnrequested returns the number of objects that had no restore when they were listed.
func (n Needs) CountUnrequested() (count int64) {
	for _, volume := range n.Volumes {
		if isUnrequested(volume) {
			count += volume.Objects
		}
	}
	return count
}

func (n Needs) computeMaxDuration() (duration time.Duration) {
	for _, volume := range n.Volumes {
		if volume.IsOffline() {
			duration = max(duration, n.getPrice(volume).Duration)
		}
	}
	return duration
}

// ComputeMinCheckInterval returns the least time between two listings, each of which takes listingTime.
func ComputeMinCheckInterval(listingTime time.Duration) time.Duration {
	return min(max(intervalsPerListing*listingTime, minCheckInterval), maxCheckInterval)
}

// ComputeNextCheck returns the age of the wait at the listing that follows one at age. Each tier's stated duration has
// a listing.
func (n Needs) ComputeNextCheck(age, minInterval time.Duration) time.Duration {
	next := age + min(max(age, minInterval, minCheckInterval), maxCheckInterval)
	for _, volume := range n.Volumes {
		if duration := n.getPrice(volume).Duration; volume.IsOffline() && duration > age {
			next = min(next, duration)
		}
	}
	return next
}

// CountChecks returns the number of listings after one at age, including one for late restores.
func (n Needs) CountChecks(age, minInterval time.Duration) (count int) {
	for maxAge := n.computeMaxDuration(); age < maxAge; count++ {
		age = n.ComputeNextCheck(age, minInterval)
	}
	return count + 1
}

// ComputeHoldTime returns for how long after its listing a restored copy must last for a plan of transferTime.
func ComputeHoldTime(transferTime time.Duration) time.Duration {
	const maxTransferTime = 10 * 365 * day
	return transferTimeFactor*min(transferTime, maxTransferTime) + outageAllowance
}

// ComputeDays returns the lifetime that leaves a copy holdTime at the first listing after its restore.
func ComputeDays(holdTime time.Duration) int {
	return int(math.Ceil(float64(holdTime+maxCheckInterval) / float64(day)))
}

// ComputeShare returns the larger of the shares that part has of the objects and of the bytes, at most 1.
func ComputeShare(partObjects, partBytes, objects, bytes int64) float64 {
	return min(max(float64(partObjects)/float64(max(objects, 1)), float64(partBytes)/float64(max(bytes, 1))), 1)
}
