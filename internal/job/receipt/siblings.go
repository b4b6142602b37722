package receipt

import (
	"context"
	"crypto/rand"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// NewSiblingRun returns an unused run for the tombstones of sentinels that a pass has published and withdrawn again.
func NewSiblingRun() RunSuffix { return runSiblings + RunSuffix(rand.Text()) }

// NewSiblingIntentRun returns an unused run for the receipts that precede those withdrawals. It sorts before every run
// of NewSiblingRun.
func NewSiblingIntentRun() RunSuffix { return runSiblingIntents + RunSuffix(rand.Text()) }

// listWithdrawnSiblings returns the receipts of the runs that isOfPass accepts whose sentinels the pass has withdrawn
// again, or has begun to.
func listWithdrawnSiblings(ctx context.Context, destination store.Metadata, isOfPass func(directory string) bool,
) ([]Receipt, error) {
	openRuns := func(suffix RunSuffix) (*Table, error) {
		return openFiles(ctx, destination, listNames(destination, receiptDirectory, func(name string) bool {
			directory := path.Dir(name)
			return fileNamePattern.MatchString(name) && isOfPass(directory) &&
				strings.HasPrefix(path.Ext(directory), string(suffix))
		}))
	}
	withdrawals, err := openRuns(runSiblings)
	if err != nil || len(withdrawals.runs) == 0 {
		return nil, err
	}
	var keys []string
	for stored, err := range withdrawals.Iterate(ctx, "", "") {
		if err != nil {
			return nil, err
		}
		keys = append(keys, strings.Clone(stored.Key))
	}
	publications, err := openRuns(runSentinels)
	if err != nil {
		return nil, err
	}
	return publications.LookupKeys(ctx, keys)
}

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
				!strings.HasPrefix(r.directory, passDirectory+string(runSiblings)) ||
				strings.HasPrefix(r.directory, passDirectory+string(runSiblingIntents))
		})
		for stored, err := range table.Iterate(ctx, startAfter, "") {
			if (err != nil || stored.State == StateDelivered && stored.IsWrittenByJob()) && !yield(stored, err) {
				return
			}
		}
	}
}
