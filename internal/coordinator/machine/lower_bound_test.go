package machine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestCheapLinkBehindFullVMsIsTestedAboveItsEstimate(t *testing.T) {
	const trueFactor = 1.25
	s := newCloudScenario(t, looseCap, nil)
	s.Network.GetDrift = func(key profile.LinkKey) float64 {
		if key == cheapestLink || key.Src == cheapestLink.Dst {
			return trueFactor
		}
		return 1
	}
	sumCheapRate := func(plan *hopcopyv1.Plan) (gbps float64) {
		for _, route := range plan.Routes {
			if slices.ContainsFunc(route.Links, func(link *hopcopyv1.Link) bool {
				return replan.GetLinkKey(link) == cheapestLink
			}) {
				gbps += route.Gbps
			}
		}
		return gbps
	}
	s.startJob(10 * time.Minute)
	job := s.Jobs[s.id]
	assert.InEpsilon(t, trueFactor*sumCheapRate(job.AdmittedPlan), sumCheapRate(job.Plan), 0.06)
	assert.Greater(t, s.measureRate(5*time.Minute), 0.99*fastestRate)
}
