package sizing

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestStreamedPartsDoNotRaiseTheOperatorsBuffer(t *testing.T) {
	sizer := Sizer{
		Spec:        &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: "az://container/copy"}}},
		BufferBytes: units.GiB, MaxChunkBytes: 512 * units.MiB,
	}
	require.LessOrEqual(t, sizer.ComputeMinBufferBytes(), sizer.BufferBytes)
}
