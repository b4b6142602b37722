package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestSlowDiskOrWorkStoreLosesNoGateway(t *testing.T) {
	// A limit record takes three requests, and a commit up to two syncs.
	for _, latency := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
		for _, delays := range [][2]time.Duration{{latency, 0}, {2 * latency, 0}, {0, 3 * latency}, {latency, 3 * latency}} {
			for _, size := range []units.Bytes{10 * units.MB, 20 * units.GB} {
				t.Run(fmt.Sprintf("commit=%v,record=%v,size=%v", delays[0], delays[1], size), func(t *testing.T) {
					t.Parallel()
					s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
					s.data, s.spec = s.addDataset(size, 20, 20*units.Dollar)
					s.SyncLatency, s.LimitRecordLatency = delays[0], delays[1]
					s.startJob(delays[0] + time.Second)
					s.requireEnd(done)
					require.Zero(t, s.CountEvents("gateway_lost"), s.FormatEvents())
				})
			}
		}
	}
}

func TestRepeatedCommandIsAcknowledgedByASlowWorkStore(t *testing.T) {
	for name, repeatCommand := range map[string]func(s *scenario) error{
		"pause":  func(s *scenario) error { return s.Machine.PauseJob(s.id) },
		"cancel": func(s *scenario) error { return s.Machine.CancelJob(s.id) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startFirstListing(t, units.Dollar)
			s.LimitRecordLatency = 15 * time.Second
			for range 4 {
				require.NoError(t, repeatCommand(s))
				if s.RunFor(10 * time.Second); s.Commands[s.id].RecordedCount == s.Commands[s.id].Count {
					return
				}
			}
			t.Fatalf("commands=%+v after 4 attempts, expected all to be recorded", s.Commands[s.id])
		})
	}
}
