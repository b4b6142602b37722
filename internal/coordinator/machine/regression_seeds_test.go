package machine_test

import "testing"

func TestNewLeaderPublishesATopologyForAJobWithoutAPlan(t *testing.T) {
	t.Parallel()
	runSchedule(t, 1000445)
}

func TestWorkForOneOfThreeSourceVMsDoesNotKeepLoweringThePlan(t *testing.T) {
	t.Parallel()
	runSchedule(t, 2001902, func(s *simulator) { s.reportsSamples = true })
}

func TestRequiredCostIncludesADestinationThatWasNotListed(t *testing.T) {
	t.Parallel()
	runSchedule(t, 3001931)
}

func TestJobResumesWhenOnlyAnUnlistedDestinationRemains(t *testing.T) {
	t.Parallel()
	runSeparationSchedule(t, 7001009)
}

func TestSpendDoesNotDecreaseAfterARollbackDuringSlowBoots(t *testing.T) {
	t.Parallel()
	runSchedule(t, 9600229, (*simulator).useSlowBoots)
}

func TestSourceThatWakesAfterTheMarkersIsNoLongerAPeer(t *testing.T) {
	t.Parallel()
	runSchedule(t, 9200113, (*simulator).useBucketWorkStore)
}
