package receipt

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// NewSiblingRun returns an unused run for the tombstones of sentinels that a pass has published and withdrawn again.
func NewSiblingRun() RunSuffix { return runSiblings + RunSuffix(rand.Text()) }

// IteratePublishedSentinels yields the receipts of the sentinels after startAfter, with depth directories above them,
// that one pass has written and has not withdrawn.
func IteratePublishedSentinels(
	ctx context.Context, destination store.Metadata, jobID string, pass *wire.Pass, depth int, startAfter string,
) iter.Seq2[Receipt, error] {
	return func(yield func(Receipt, error) bool) {
		table, err := openFiles(ctx, destination, ListFiles(destination))
		if err != nil {
			yield(Receipt{}, err)
			return
		}
		passDirectory := formatPassDirectory(jobID, pass)
		table.runs = slices.DeleteFunc(table.runs, func(r run) bool {
			return r.directory != passDirectory+string(FormatSentinelRun(depth, false)) &&
				!strings.HasPrefix(r.directory, passDirectory+string(runSiblings))
		})
		for stored, err := range table.Iterate(ctx, startAfter, "") {
			if (err != nil || stored.State == StateDelivered && stored.IsWrittenByJob()) && !yield(stored, err) {
				return
			}
		}
	}
}
