package bucket

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Copies of earlier releases store these values.
func TestProvenanceKeepsItsFormat(t *testing.T) {
	r := &root{location: "s3://bucket/prefix"}
	content := checksum.HashObject([]byte("content"))
	for index, key := range []string{"", "a/\xff é", strings.Repeat("long", typicalHashedBytes)} {
		source := store.Object{Key: key, Version: store.Version(key), Size: 1 << (20 * index)}
		digest := checksum.HashObject(fmt.Appendf(nil, "%x %x %d", key, source.Version.TrimOrigin(), int64(source.Size)))
		require.Equal(t, fmt.Sprintf("2-%x", digest[:12]), formatProvenancePrefix(source))
		attributesHash := uint64(index) * 0xabcdef
		digest = checksum.HashObject(fmt.Appendf(nil, "%x %x %x %x %x", r.location, key, "job", content[:], attributesHash))
		require.Equal(t, fmt.Sprintf(".job.%x", digest[:8]), r.formatJobSuffix("job.scope", key, content, attributesHash))
	}
}

func TestServerClockFollowsEachValidDate(t *testing.T) {
	var clock serverClock
	for _, offset := range []time.Duration{time.Hour, time.Hour, -time.Hour} {
		for _, date := range []string{time.Now().Add(offset).UTC().Format(http.TimeFormat), "invalid", ""} {
			for range 2 {
				clock.recordResponse(http.Header{"Date": {date}})
				require.InDelta(t, offset, time.Duration(clock.offsetNanos.Load()), float64(10*time.Minute))
			}
		}
	}
}
