package source

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
)

func TestOpenPartsFallToOneWhileTheStoreFailsThemAndThenDouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate streamGate
		openParts := func() (ids []uint64) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for len(ids) < 16 {
				id, err := gate.openPart(ctx, 1)
				if err != nil {
					break
				}
				gate.addActiveCount(-1)
				ids = append(ids, id)
			}
			return ids
		}
		for _, round := range []struct {
			expectedCount int
			isStaged      bool
		}{{16, false}, {1, false}, {1, true}, {2, true}, {4, true}, {8, true}, {16, true}} {
			ids := openParts()
			require.Len(t, ids, round.expectedCount)
			for _, id := range ids {
				if !round.isStaged {
					gate.dropDestinations(id, 1, outcome.WithClass(outcome.Transient, errors.New("SlowDown")))
				}
				gate.closePart(id, round.isStaged)
			}
		}
	})
}
