package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/model/history"
)

var (
	includeAll    = history.Rule{Glob: "**"}
	excludeFirst  = history.Rule{Glob: "first", IsExclude: true}
	excludeSecond = history.Rule{Glob: "second", IsExclude: true}
	excludeThird  = history.Rule{Glob: "third", IsExclude: true}
)

func addCompletedJob(m *Model, root history.Path, filter ...history.Rule) *Job {
	job := &Job{model: m, hasMarker: map[history.Path]bool{root: true}, Copy: &history.Copy{
		Source: "S/runs/", Destinations: []history.Path{root}, Filters: map[history.Path][]history.Rule{root: filter},
	}}
	m.jobs = append(m.jobs, job)
	return job
}

func TestOnlyARelatedWithdrawalWithAMissingRuleExcusesAStop(t *testing.T) {
	isExcused := func(root history.Path, filter ...history.Rule) bool {
		m := &Model{}
		job := addCompletedJob(m, root, filter...)
		withdrawal := addCompletedJob(m, "A/inbox/41/", excludeFirst, includeAll)
		withdrawal.DeletesExcluded = true
		m.RecordSubmit(withdrawal.Copy, job.SubmitTime)
		return job.isStoppedByWithdrawal(Result{State: StateFailed, Reason: "could send keys that were withdrawn"})
	}
	require.True(t, isExcused("A/inbox/41/", includeAll))
	require.True(t, isExcused("A/inbox/42/", includeAll))
	require.False(t, isExcused("A/other/42/", includeAll))
	require.False(t, isExcused("A/inbox/42/", excludeSecond, excludeFirst, includeAll))
}

func TestSharedCatchAllRuleExcusesNoRefusal(t *testing.T) {
	checkEdit := func(rule history.Rule) certainty {
		m := &Model{}
		addCompletedJob(m, "A/in/", excludeFirst, includeAll)
		addCompletedJob(m, "B/in/", excludeSecond, includeAll)
		return addCompletedJob(m, "A/in/", rule, includeAll).isFilterRefused("A/in/")
	}
	require.Equal(t, no, checkEdit(excludeThird))
	require.Equal(t, maybe, checkEdit(excludeSecond))
}

func TestNewRootAfterARestrictedOneMustBeRefused(t *testing.T) {
	m := &Model{}
	addCompletedJob(m, "A/inbox/41/", excludeFirst, includeAll).PartnerPrefix = "lab"
	require.Equal(t, yes, addCompletedJob(m, "A/inbox/42/").isFilterRefused("A/inbox/42/"))
	m.jobs = m.jobs[:1]
	moved := addCompletedJob(m, "A/other/", includeAll)
	moved.PartnerPrefix = "lab"
	require.Equal(t, yes, moved.isFilterRefused("A/other/"))
}
