package local

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileWithoutABirthTimeIsIdentifiedByItsChangeTime(t *testing.T) {
	const pathWithoutBirthTime = "../proc/self/stat"
	require.True(t, strings.HasPrefix(IdentifyMetadata("/", pathWithoutBirthTime), changeTimePrefix))
	require.Empty(t, IdentifyMetadata(t.TempDir(), "absent"))

	require.True(t, IsSameIdentity("c10000000001", "c10900000000"))
	require.True(t, IsSameIdentity("10000000001", "c10900000000"))
	require.False(t, IsSameIdentity("c10000000001", "c13000000000"))
	require.False(t, IsSameIdentity("10000000001", "10900000000"))
}
