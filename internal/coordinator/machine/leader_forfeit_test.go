package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestGatewayThatIsLostWithTheLeaderForfeitsLittleOfTheSlack(t *testing.T) {
	const capFactor = 1.03
	s := newCloudScenario(t, capFactor, nil)
	s.startSteadyJob()
	s.Provider.ListRunning("east")[0].Terminate()
	s.KillLeader(3 * time.Second)
	s.RunFor(2 * time.Minute)
	slack := computeCap(longJobBytes, capFactor-1)
	assert.Less(t, units.Money(s.Jobs[s.id].Bill.ForfeitedNanodollars), slack.Scale(0.035))
}
