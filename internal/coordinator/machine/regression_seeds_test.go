package machine_test

import "testing"

// Each of these schedules once broke a promise. Any change of the machine changes what a seed leads to, so they are
// only further random schedules. The tests of recovery_situations_test.go construct the situations.
func TestFurtherFaultSchedulesKeepThePromises(t *testing.T) {
	for name, run := range map[string]func(*testing.T){
		"101729":  func(t *testing.T) { runSchedule(t, 101729, (*simulator).useBucketWorkStore) },
		"1000445": func(t *testing.T) { runSchedule(t, 1000445) },
		"2001902": func(t *testing.T) { runSchedule(t, 2001902, func(s *simulator) { s.reportsSamples = true }) },
		"3000693": func(t *testing.T) { runSchedule(t, 3000693, (*simulator).useSlowBoots) },
		"3000845": func(t *testing.T) { runSchedule(t, 3000845, (*simulator).useBucketWorkStore) },
		"3001931": func(t *testing.T) { runSchedule(t, 3001931) },
		"7001009": func(t *testing.T) { runSeparationSchedule(t, 7001009) },
		"9200113": func(t *testing.T) { runSchedule(t, 9200113, (*simulator).useBucketWorkStore) },
		"9600229": func(t *testing.T) { runSchedule(t, 9600229, (*simulator).useSlowBoots) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t)
		})
	}
}
