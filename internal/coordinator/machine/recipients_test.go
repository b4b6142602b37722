package machine_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	movedPartnerText = "partner seoul has another destination and another filter"
	withdrawnText    = "withdrawn from partner ghent"
)

// submitToPartner starts a job from a new source to a new directory of partner, whose filter excludes excludedGlob, or
// nothing if that is empty.
func (s *scenario) submitToPartner(size units.Bytes, partner, excludedGlob string, isWithdrawal bool) string {
	return s.submitOtherJob(size, func(spec *hopcopyv1.JobSpec) {
		destination := spec.Destinations[0]
		destination.Url = "/" + partner + destination.Url + "/inbox"
		destination.Partner, destination.Rules = partner, []*hopcopyv1.FilterRule{{Glob: "**"}}
		if excludedGlob != "" {
			destination.Rules = []*hopcopyv1.FilterRule{{Glob: excludedGlob, Exclude: true}, {Glob: "**"}}
		}
		spec.Selection = &hopcopyv1.Selection{DeleteRemoved: isWithdrawal, DeleteExcluded: isWithdrawal}
	})
}

// requirePartnersAreBound expects that seoul has had a filter, and ghent a withdrawal.
func (s *scenario) requirePartnersAreBound() {
	job := s.WaitForJob(s.submitToPartner(units.GB, "seoul", "", false))
	require.Contains(s.t, job.Reason, movedPartnerText)
	require.Equal(s.t, "other", job.StopCause)
	job = s.WaitForJob(s.submitToPartner(units.GB, "ghent", "", false))
	require.Contains(s.t, job.Reason, withdrawnText)
	s.RunFor(time.Second)
}

func (s *scenario) restrictPartners() {
	ids := []string{s.submitToPartner(units.GB, "seoul", "S1/", false), s.submitToPartner(units.GB, "ghent", "S2/", true)}
	for _, id := range ids {
		require.Equal(s.t, done, s.WaitForJob(id).State, s.Jobs[id].Reason)
	}
	s.runSmallJob()
	s.runSmallJob()
	for _, id := range ids {
		s.requireBatched(id)
	}
}

func TestRecordOfAPartnerOutlivesItsBatchedJob(t *testing.T) {
	s := newBatchingScenario(t)
	s.restrictPartners()
	s.forEachRestore(s.requirePartnersAreBound)
}

// The simulator of release 6294ea30 stored the file after restrictPartners.
func TestPartnersThatAnEarlierReleaseRestrictedStayBound(t *testing.T) {
	content, err := os.ReadFile("testdata/restricted-partners-6294ea30.json")
	require.NoError(t, err)
	var stored struct {
		Records      map[string][]byte `json:"records"`
		LimitRecords map[string][]byte `json:"limit_records"`
		Time         time.Time         `json:"time"`
	}
	require.NoError(t, json.Unmarshal(content, &stored))
	for _, records := range []map[string][]byte{stored.Records, nil} { // A rented coordinator starts without records.
		m := machine.New(machine.Config{Profile: buildProfile(nil)}, [32]byte{}, stored.Time)
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if strings.HasPrefix(key, storage.KeyPrefix) {
				require.NoError(t, m.RestoreRecord(key, records[key]))
			}
		}
		var limitRecords []*wire.SpendLimitRecord
		for _, encoded := range stored.LimitRecords {
			limitRecords = append(limitRecords, &wire.SpendLimitRecord{})
			require.NoError(t, proto.Unmarshal(encoded, limitRecords[len(limitRecords)-1]))
		}
		m.FinishRestore(limitRecords)
		for partner, expected := range map[string]string{"seoul": movedPartnerText, "ghent": withdrawnText} {
			spec := &hopcopyv1.JobSpec{MaxCostNanodollars: new(int64(units.Dollar))}
			spec.SetRegions("source", "east")
			spec.Source.Url, spec.Destinations[0].Url, spec.Destinations[0].Partner = "/other", "/new/"+partner, partner
			spec.Destinations[0].Rules = []*hopcopyv1.FilterRule{{Glob: "**"}}
			id, err := m.SubmitJob(spec, "")
			require.NoError(t, err)
			snapshots := m.Flush().Snapshots
			index := slices.IndexFunc(snapshots, func(snapshot machine.Snapshot) bool { return snapshot.Job.Id == id })
			require.Contains(t, snapshots[index].Job.Reason, expected)
		}
	}
}

func TestWithdrawalStopsTheEarlierJobsThatCouldSendItsKeys(t *testing.T) {
	s := newScenario(t, units.GB, 10)
	pausedID := s.submitToPartner(100*units.GB, "seoul", "", false)
	require.NoError(t, s.Machine.PauseJob(pausedID))
	require.Equal(t, paused, s.WaitForJob(pausedID).State)
	runningID, otherID := s.submitToPartner(
		100*units.GB,
		"seoul",
		"",
		false,
	), s.submitToPartner(
		100*units.GB,
		"ghent",
		"",
		false,
	)
	s.RunFor(5 * time.Second)

	rejectedID := s.submitToPartner(units.GB, "seoul", "typo/", true)
	require.NoError(t, s.Machine.CancelJob(rejectedID))
	s.WaitForJob(rejectedID)
	require.True(t, s.Jobs[runningID].State.IsActive())

	require.Equal(t, done, s.WaitForJob(s.submitToPartner(units.GB, "seoul", "S2/", true)).State)
	stopped := s.WaitForJob(runningID)
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_FAILED, stopped.State)
	require.Contains(t, stopped.Reason, "excluded 'S2/'")
	require.True(t, s.Jobs[otherID].State.IsActive())
	require.NoError(t, s.Machine.CancelJob(otherID))
	s.WaitForJob(otherID)
	s.RunFor(time.Second)
	s.forEachRestore(func() {
		require.ErrorContains(t, s.Machine.ResumeJob(pausedID, nil), "precedes a withdrawal")
		_, err := s.Machine.SubmitJob(s.Jobs[pausedID].Spec, "")
		require.ErrorIs(t, err, machine.ErrConflict)
		require.ErrorContains(t, err, "excluded 'S2/'")
	})
}

func TestLostFilterStopsAJobWithTheCauseThatEndsAWatch(t *testing.T) {
	s := newBatchingScenario(t)
	var sourceURL string
	submitWithRules := func(rules ...*hopcopyv1.FilterRule) *hopcopyv1.Job {
		return s.WaitForJob(s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) {
			sourceURL = cmp.Or(sourceURL, spec.Source.Url)
			spec.Source.Url, spec.Destinations[0].Url, spec.Destinations[0].Rules = sourceURL, "/inbox", rules
		}))
	}
	require.Equal(t, done, submitWithRules(&hopcopyv1.FilterRule{Glob: "S1/", Exclude: true}).State)
	require.Equal(t, "filter_change", submitWithRules().StopCause)
}

func TestQueuedWithdrawalStopsTheJobThatHoldsItsVMs(t *testing.T) {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) { region.MaxVMs = 1 }))}
	outdatedID := s.submitToPartner(20*units.GB, "seoul", "", false)
	s.RunFor(5 * time.Second)
	require.True(t, s.Jobs[outdatedID].State.IsActive())
	require.Equal(t, done, s.WaitForJob(s.submitToPartner(units.GB, "seoul", "S2/", true)).State)
	stopped := s.WaitForJob(outdatedID)
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_FAILED, stopped.State)
	require.Contains(t, stopped.Reason, "excluded 'S2/'")
}
