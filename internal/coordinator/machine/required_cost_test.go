package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/units"
)

func TestRequiredCostCoversWorkThatMustBeListedAgain(t *testing.T) {
	for name, loseState := range map[string]func(*scenario){
		"records": func(s *scenario) {
			s.restoreBackup(map[string][]byte{})
			s.runUntil(func() bool { return s.countEvents("recovered") > 0 })
		},
		"manifests": func(s *scenario) {
			s.data.segmentOutcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_STATE_LOST
			s.runUntil(func() bool { return s.countEvents("relisting") > 0 })
			s.data.segmentOutcome = hopcopyv1.TaskOutcome_TASK_OUTCOME_DONE
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			loseState(s)
			s.deliverEvent(0, func(m *machine.Machine) { require.NoError(t, m.PauseJob(s.id)) })
			requiredCost := s.requireEnd(paused).RequiredCostNanodollars
			require.NoError(t, s.machine.ResumeJob(s.id, &requiredCost))
			s.requireEnd(done)
		})
	}
}
