package rentedcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceMonitorClassifiesByTheLivenessRecord(t *testing.T) {
	// Each observation has its times in seconds. Only the last of a case may be decisive.
	type observation struct {
		requestSeconds, readSeconds int64
		sequence                    uint64
	}
	for name, test := range map[string]struct {
		record         livenessRecord
		observations   []observation
		expectedIsHung bool
		expectedErr    error
	}{
		"constant record": {
			livenessRecord{Name: "own"}, []observation{{0, 1, 7}, {20, 20, 7}, {21, 21, 7}}, true, nil,
		},
		"advancing record": {
			livenessRecord{Name: "own"}, []observation{{0, 0, 7}, {19, 19, 10}, {20, 20, 10}, {24, 24, 11}},
			false, errUnreachable,
		},
		"hang during the timeout": {
			livenessRecord{Name: "own"}, []observation{{0, 0, 7}, {10, 10, 9}, {25, 25, 9}, {30, 30, 9}}, true, nil,
		},
		"outage of the client": {
			livenessRecord{Name: "own"}, []observation{{0, 50, 7}, {51, 110, 19}}, false, nil,
		},
		"slow shutdown": {
			livenessRecord{Name: "own", IsStopping: true}, []observation{{0, 0, 7}, {60, 60, 19}}, false, nil,
		},
		"record of another coordinator": {
			livenessRecord{Name: "other"}, []observation{{0, 0, 7}, {20, 20, 7}}, false, errUnreachable,
		},
	} {
		t.Run(name, func(t *testing.T) {
			monitor := silenceMonitor{name: "own", timeout: responseTimeout}
			var isHung bool
			var err error
			for _, observed := range test.observations {
				require.False(t, isHung)
				require.NoError(t, err)
				test.record.Sequence = observed.sequence
				isHung, err = monitor.observeLiveness(test.record,
					time.Unix(observed.requestSeconds, 0), time.Unix(observed.readSeconds, 0))
			}
			require.Equal(t, test.expectedIsHung, isHung)
			require.Equal(t, test.expectedErr, err)
		})
	}
}
