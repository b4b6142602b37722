package cloud

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestPaymentForAnUnconfirmedStandbyPaysForTheNextOne(t *testing.T) {
	t.Parallel()
	var failingToken atomic.Pointer[string]
	readGate := newRequestGate(t, isSourceRead)
	config := installGates(fakecloud.Config{}, readGate)
	config.InterceptRequest = func(request *http.Request) int {
		if token := request.FormValue("ClientToken"); isFromVM(request) && strings.Contains(token, "coordinator") {
			if failingToken.CompareAndSwap(nil, &token); *failingToken.Load() == token {
				return http.StatusServiceUnavailable
			}
		}
		return 0
	}
	f := newFixture(t, config, units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--max-cost", "500", "--detach", "--strategy", "direct")...)
	f.WaitUntil("the second request has created a standby", func() bool { return len(f.listCoordinators()) == 2 })
	require.NotNil(t, failingToken.Load())
	readGate.open()
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	f.requireDone(job)
	require.Less(t, job.SpentUSD, 7.5, "a coordinator costs $4.17, and each standby $2.10")
}
