package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

func TestRepeatedSubmitAttachesToAJobWhoseSourceWasFoundToBeOneObject(t *testing.T) {
	s := newScenario(t, units.GB, 2)
	s.spec.Source.Url = "/data/object"
	converted, err := selection.ConvertToSingleObject(s.spec)
	require.NoError(t, err)
	firstID, err := s.Machine.SubmitJob(converted, "request-1")
	require.NoError(t, err)
	secondID, err := s.Machine.SubmitJob(s.spec, "request-2")
	require.NoError(t, err)
	require.Equal(t, firstID, secondID)

	s.spec.Source.Url = "/data/other"
	_, err = s.Machine.SubmitJob(s.spec, "request-3")
	require.ErrorContains(t, err, "unfinished job")
}
