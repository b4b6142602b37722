package quote

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

func newTranscodingRequest(coreCount float64, otherTypes ...profile.VMType) Request {
	request := newRequest(100 * units.TB)
	request.WorkLimit = solver.ControlWorkLimit
	request.Transcoding = Transcoding{Saving: 0.4, CPUSecondsPerGB: 120}
	request.Profile = builtin.EditRegions(func(region *profile.Region) {
		region.VMCores = coreCount
		region.OtherVMTypes = otherTypes
	})
	return request
}

func TestChosenShareIsNearTheBestAndNeverWorseThanNone(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			request := newTranscodingRequest(float64(int(8) << random.IntN(6)))
			request.Transcoding.Saving = []float64{0.001, 0.1, 0.4}[random.IntN(3)]
			switch seed % 3 {
			case 1:
				request.MaxCost = new(addFraction(findMinCost(t, request), 0.01))
			case 2:
				request.Spec.MinGbps = 40
			}
			none := runTrial(request, 0).quote
			chosen := runTrial(request, ChooseTranscodedShare(request)).quote
			require.LessOrEqual(t, chosen.Cost.Total(), none.Cost.Total().Scale(1.01))
			for _, share := range []float64{0, 0.05, 0.1, 0.2, 0.4, 0.7, 1} {
				switch other := runTrial(request, share).quote; {
				case other == nil:
				case request.Spec.HasFloor():
					require.LessOrEqual(t, chosen.Cost.Total(), other.Cost.Total().Scale(1.03), "share %v", share)
				default:
					require.LessOrEqual(t, chosen.Plan.DurationSeconds, 1.01*other.Plan.DurationSeconds, "share %v", share)
				}
			}
		})
	}
}

func TestUnknownCoresTranscodeOnlyToAvoidARefusal(t *testing.T) {
	request := newTranscodingRequest(0)
	request.Spec.AssumeCompression = true
	require.Zero(t, ChooseTranscodedShare(request))
	request.MaxCost = new(findMinCost(t, request).Scale(0.8))
	require.Equal(t, 1.0, ChooseTranscodedShare(request))
	request.Spec.DisableCompression = true
	require.Zero(t, ChooseTranscodedShare(request))
}

func TestVMTypeFollowsCoresAndNetworkRate(t *testing.T) {
	manyCores := profile.VMType{Name: "many-cores", MaxVMs: 8, Cores: 192, Price: 7}
	request := newTranscodingRequest(32, manyCores)
	require.Len(t, ChooseVMTypes(request), 3)
	request.Transcoding.Saving = 0
	require.Empty(t, ChooseVMTypes(request))

	request = newTranscodingRequest(32, manyCores,
		profile.VMType{Name: "fast", MaxVMs: 8, Cores: 32, Price: 4, Egress: 15})
	request.Transcoding.Saving = 0
	require.Equal(t, "fast", ChooseVMTypes(request)[sourceRegion])

	manyCores.MaxVMs = 1
	require.Empty(t, ChooseVMTypes(newTranscodingRequest(32, manyCores)), "the quota is too low")
}
