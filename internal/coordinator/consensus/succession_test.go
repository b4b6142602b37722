package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttachmentTimeoutStartsWhenTheLeaderServes(t *testing.T) {
	var period attachmentPeriod
	termStart := time.Unix(1_800_000_000, 0)
	servingStart := termStart.Add(time.Minute)
	require.False(t, period.update(termStart, false))
	require.False(t, period.update(servingStart.Add(-time.Second), false))
	require.False(t, period.update(servingStart, true))
	require.False(t, period.update(servingStart.Add(attachmentTimeout-time.Second), true))
	require.True(t, period.update(servingStart.Add(attachmentTimeout), false), "a later fault restarts the period")
}
