package ownership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	maxDestinationCount = 32
	maxSpecBytes        = 16 << 10
)

// A jobHistory holds the records of jobs that were submitted one second apart, and ended at once if they have ended.
type jobHistory struct{ records []*wire.JobRecord }

func (h *jobHistory) addJobs(count int, spec *hopcopyv1.JobSpec, state hopcopyv1.JobState, isAdmitted bool,
) (jobs []*hopcopyv1.Job) {
	for range count {
		submitTime := time.Unix(1.8e9+int64(len(h.records)), 0)
		record := &wire.JobRecord{IsListingSealed: isAdmitted, Job: &hopcopyv1.Job{
			Id: fmt.Sprintf("job-%012x", len(h.records)), Spec: spec, State: state, Pass: 1,
			SubmitTime: timestamppb.New(submitTime),
		}}
		if isAdmitted {
			record.Job.AdmittedPlan = &hopcopyv1.Plan{}
		}
		if state.IsTerminal() {
			record.EndUnixNanos = submitTime.UnixNano()
		}
		h.records, jobs = append(h.records, record), append(jobs, record.Job)
	}
	return jobs
}

func (h *jobHistory) buildRegistry() Registry {
	isAdmitted := map[string]bool{}
	for _, record := range h.records {
		isAdmitted[record.Job.Id] = record.Job.AdmittedPlan != nil
	}
	return Registry{
		Records: slices.Values(h.records), ChecksStoreIdentity: true,
		ListRecords:    func(*hopcopyv1.JobSpec) []*wire.JobRecord { return h.records },
		MayHaveClaimed: func(jobID string) bool { return isAdmitted[jobID] },
	}
}

func buildWideSpec(subdirectory string, directories ...string) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{Directories: directories}}
	for index := range maxDestinationCount {
		spec.Destinations = append(spec.Destinations,
			&hopcopyv1.Location{Region: "east", Url: fmt.Sprintf("/partner%02d%s", index, subdirectory)})
	}
	return spec
}

func TestAssignmentFitsItsBoundWithAllMaximaAtOnce(t *testing.T) {
	subdirectory := "/" + strings.Repeat("d", 100)
	spec, runSpec := buildWideSpec(subdirectory), buildWideSpec(subdirectory, "run/")
	spec.Labels = map[string]string{"padding": strings.Repeat("x", maxSpecBytes-proto.Size(spec))}
	var history jobHistory
	enclosing := history.addJobs(1, buildWideSpec(""), hopcopyv1.JobState_JOB_STATE_PAUSED, true)[0]
	done := history.addJobs(1, spec, hopcopyv1.JobState_JOB_STATE_DONE, true)[0]
	history.addJobs(25_000, spec, hopcopyv1.JobState_JOB_STATE_CANCELED, true)
	refused := history.addJobs(25_000, spec, hopcopyv1.JobState_JOB_STATE_REFUSED, false)
	require.NoError(t, history.buildRegistry().CheckDestinations(spec))
	job := history.addJobs(1, spec, hopcopyv1.JobState_JOB_STATE_LISTING, false)[0]
	history.addJobs(10_000, runSpec, hopcopyv1.JobState_JOB_STATE_LISTING, false)
	paused := history.addJobs(10_000, runSpec, hopcopyv1.JobState_JOB_STATE_PAUSED, true)
	assignment := &wire.Assignment{Spec: spec, WorkStoreUrl: strings.Repeat("w", 1024)}
	for index := range 50_000 {
		assignment.ExternalEndedJobIds = append(assignment.ExternalEndedJobIds, fmt.Sprintf("job-e%011x", index))
	}
	lastExternalID := assignment.ExternalEndedJobIds[len(assignment.ExternalEndedJobIds)-1]

	history.buildRegistry().FillAssignment(job, time.Unix(1.7e9, 0), assignment)

	require.LessOrEqual(t, proto.Size(assignment), wire.MaxAssignmentBytes)
	require.Len(t, assignment.EnclosingJobs, maxDestinationCount)
	require.Contains(t, assignment.UnfinishedJobIds, enclosing.Id)
	require.Contains(t, assignment.ExternalEndedJobIds, lastExternalID)
	require.Contains(t, assignment.EndedJobIds, refused[len(refused)-1].Id)
	require.Greater(t, len(assignment.EndedJobIds), 200)
	for _, rootHistory := range assignment.RootHistories {
		require.Equal(t, []string{done.Id, job.Id, paused[len(paused)-2].Id, paused[len(paused)-1].Id}, rootHistory.JobIds)
	}
}

func TestClaimOfAnUnlistedUnfinishedJobIsNotStale(t *testing.T) {
	var history jobHistory
	spec := buildWideSpec("", "run/")
	paused := history.addJobs(2*maxUnfinishedJobCount, spec, hopcopyv1.JobState_JOB_STATE_PAUSED, true)
	history.addJobs(2*MaxEndedJobCount, spec, hopcopyv1.JobState_JOB_STATE_CANCELED, true)
	assignment := &wire.Assignment{}
	history.buildRegistry().FillAssignment(&hopcopyv1.Job{Id: "next", Spec: spec}, time.Unix(1.7e9, 0), assignment)
	for _, job := range paused {
		if !slices.Contains(assignment.UnfinishedJobIds, job.Id) {
			require.Less(t, assignment.HistoryStartUnixSeconds, job.SubmitTime.Seconds)
		}
	}
}

func TestJobWhoseEnclosingJobsExceedTheirBoundIsRefused(t *testing.T) {
	var history jobHistory
	enclosing := history.addJobs(1, buildWideSpec(""), hopcopyv1.JobState_JOB_STATE_PAUSED, true)[0]
	err := history.buildRegistry().CheckDestinations(buildWideSpec("/" + strings.Repeat("d", 200)))
	require.ErrorContains(t, err, "wait for job "+enclosing.Id)
}
