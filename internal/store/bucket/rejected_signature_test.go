package bucket

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestRejectedSignatureIsAKeyFaultOnlyIfItsOperationWorksForOthers(t *testing.T) {
	detector := keyFaultDetector{timeout: time.Hour}
	reject := func() error { return convertError("key", ErrRevoked, errors.New("SignatureDoesNotMatch")) }
	accept := func() error { return nil }
	require.ErrorIs(t, detector.runRequest("key", reject, reject), ErrRevoked)
	for range maxKeyFaultCount {
		err := detector.runRequest("key", reject, accept)
		require.True(t, store.IsObjectError(err), err)
		require.ErrorContains(t, err, "SignatureDoesNotMatch")
		require.NotErrorIs(t, err, store.ErrUnavailable)
	}
	require.ErrorIs(t, detector.runRequest("key", reject, accept), ErrRevoked)
}
