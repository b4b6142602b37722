package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test passes only while its bug exists. No restore has happened, so isRestored is expected to be false.
func TestKnownBug346DelayedWitnessWritesCountAsARestoreWithoutState(t *testing.T) {
	directory := t.TempDir()
	work, err := openWorkStore(t.Context(), directory)
	require.NoError(t, err)
	defer work.Close()
	runTerm := func(sequence uint64) (isRestored bool) {
		witness := &workStoreWitness{work: work, url: directory, directory: witnessDirectory}
		isRestored, err := witness.checkOnce(t.Context(), &memoryTerm{values: map[string][]byte{}})
		require.NoError(t, err)
		require.NoError(t, witness.replaceWitness(t.Context(), sequence))
		return isRestored
	}
	require.False(t, runTerm(1))
	require.False(t, runTerm(2))
	name := fmt.Sprintf("%s/%019d", witnessDirectory, 1)
	require.NoError(t, work.WriteMetadata(t.Context(), name, nil))
	require.NoError(t, work.WriteMetadata(t.Context(), fmt.Sprintf("%s.%x", name, "1"), nil))
	require.True(t, runTerm(3))
}
