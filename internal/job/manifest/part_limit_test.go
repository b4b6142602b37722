package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestObjectThatIsTooLargeForOneDestinationHasPartsThatReachTheOthers(t *testing.T) {
	layout := Layout{HasBucket: true, MaxPartCount: store.MaxS3PartCount}
	require.Equal(t, store.MaxPartBytes, layout.PartSize(48*units.TiB))
}
