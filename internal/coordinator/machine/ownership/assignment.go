package ownership

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// These bounds and the largest spec leave a quarter of wire.MaxAssignmentBytes for the ended jobs.
// See journal/bug-503-assignment-size.md.
const (
	maxUnfinishedJobCount = 256
	// maxLaterJobCount bounds the other jobs that follow the last done one in a root's history.
	maxLaterJobCount  = 2
	maxEnclosingBytes = 4 << 10
	// MaxEndedJobCount applies if the other lists leave enough bytes.
	MaxEndedJobCount = 1024
	// jobIDFramingBytes is the size of the tag and the length of a listed ID.
	jobIDFramingBytes = 3
	// maxClockSkew bounds how far a gateway's clock, which dates its claims, is behind the leader's.
	maxClockSkew = time.Hour
)

// A JobEnd stands for a finished job that is no dry run, and whose record a Registry lacks.
type JobEnd struct {
	ID           string
	EndUnixNanos int64
}

// FillAssignment tells a gateway of job which owner records are stale, which jobs delegate a subdirectory to it, and
// which jobs have written to its destinations. Records and EarlierEnds have all jobs that ended after
// historyStart. It keeps assignment, whose other fields must be set, within wire.MaxAssignmentBytes, for which it may
// drop the first of its ExternalEndedJobIds. An omission never makes a record stale.
func (r Registry) FillAssignment(job *hopcopyv1.Job, historyStart time.Time, assignment *wire.Assignment) {
	assignment.HistoryStartUnixSeconds = historyStart.Unix()
	var ends []JobEnd
	var firstOmitted *hopcopyv1.Job
	for other := range r.Records {
		switch {
		case other.Job.Id == job.Id || other.Job.Spec.DryRun:
		case !mayOwnDestinations(other.Job):
			ends = append(ends, JobEnd{other.Job.Id, other.EndUnixNanos})
		case !r.MayHaveClaimed(other.Job.Id): // Its claims will follow the assignment, like those of a later job.
		case len(assignment.UnfinishedJobIds) < maxUnfinishedJobCount:
			assignment.UnfinishedJobIds = append(assignment.UnfinishedJobIds, other.Job.Id)
		default:
			firstOmitted = cmp.Or(firstOmitted, other.Job)
		}
	}
	assignment.EnclosingJobs = listEnclosingJobs(r.listOverlaps(job.Spec))
	if r.ChecksStoreIdentity {
		records := r.ListRecords(job.Spec)
		for _, destination := range job.Spec.Destinations {
			assignment.RootHistories = append(assignment.RootHistories, buildRootHistory(job.Id, destination, records))
		}
	}
	slices.Reverse(ends)
	addEndedJobs(assignment, append(ends, r.EarlierEnds...))
	if firstOmitted != nil {
		earliestClaimTime := firstOmitted.SubmitTime.AsTime().Add(-maxClockSkew)
		assignment.HistoryStartUnixSeconds = min(assignment.HistoryStartUnixSeconds, earliestClaimTime.Unix())
	}
}

// addEndedJobs lists the latest of ends, and starts the history of assignment after the others. The ExternalEndedJobIds
// keep at most half of the free bytes.
func addEndedJobs(assignment *wire.Assignment, ends []JobEnd) {
	externalIDs := assignment.ExternalEndedJobIds
	assignment.ExternalEndedJobIds = nil
	freeBytes := wire.MaxAssignmentBytes - assignment.ComputeSizeWithoutFilters()
	start := len(externalIDs)
	for minFreeBytes := freeBytes / 2; start > 0 && freeBytes > minFreeBytes; {
		start--
		freeBytes -= len(externalIDs[start]) + jobIDFramingBytes
	}
	assignment.ExternalEndedJobIds = externalIDs[start:]

	// The start of the history does not cover a job without an end time, so those come first. The latest follow, which
	// keeps that start as far as possible from the clocks of the gateways that are claiming.
	slices.SortStableFunc(ends, func(a, b JobEnd) int {
		return cmp.Compare(cmp.Or(b.EndUnixNanos, math.MaxInt64), cmp.Or(a.EndUnixNanos, math.MaxInt64))
	})
	for _, end := range ends {
		if freeBytes -= len(end.ID) + jobIDFramingBytes; freeBytes >= 0 && len(assignment.EndedJobIds) < MaxEndedJobCount {
			assignment.EndedJobIds = append(assignment.EndedJobIds, end.ID)
		} else {
			assignment.HistoryStartUnixSeconds = max(assignment.HistoryStartUnixSeconds, end.EndUnixNanos/1e9+1)
		}
	}
}

func listEnclosingJobs(overlaps []overlap) (jobs []*wire.EnclosingJob) {
	for _, found := range overlaps {
		enclosing := &wire.EnclosingJob{JobId: found.owner.Job.Id, Pass: found.owner.Job.Pass, Prefix: found.prefix}
		if !found.owner.IsListingSealed {
			enclosing.Pass--
		}
		if found.prefix != "" {
			jobs = append(jobs, enclosing)
		}
	}
	return jobs
}

// checkEnclosingSize refuses a job whose enclosing jobs, of which none can be omitted, do not fit its assignments.
func checkEnclosingSize(overlaps []overlap) error {
	jobs := listEnclosingJobs(overlaps)
	if size := proto.Size(&wire.Assignment{EnclosingJobs: jobs}); size > maxEnclosingBytes {
		return fmt.Errorf("the paths of the destinations below those of unfinished jobs take %d bytes, expected at most %d; "+
			"wait for job %s, or use fewer destinations", size, maxEnclosingBytes, jobs[0].JobId)
	}
	return nil
}

// buildRootHistory omits the jobs that were never admitted, which remove their identities.
func buildRootHistory(jobID string, destination *hopcopyv1.Location, records []*wire.JobRecord) *wire.RootHistory {
	isDestination := func(location *hopcopyv1.Location) bool {
		return location.Region == destination.Region && storeurl.IsSameLocation(location.Url, destination.Url)
	}
	var laterIDs []string
	for _, record := range slices.Backward(records) {
		job := record.Job
		isDone := job.State == hopcopyv1.JobState_JOB_STATE_DONE
		isListed := isDone || job.Id == jobID || job.AdmittedPlan != nil && len(laterIDs) < maxLaterJobCount
		if !isListed || job.Spec.DryRun || !slices.ContainsFunc(job.Spec.Destinations, isDestination) {
			continue
		}
		if laterIDs = append(laterIDs, job.Id); isDone {
			slices.Reverse(laterIDs)
			return &wire.RootHistory{JobIds: laterIDs}
		}
	}
	return &wire.RootHistory{}
}
