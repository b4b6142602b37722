package receipt

import (
	"cmp"
	"context"

	"github.com/hopcopy/hopcopy/internal/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// invalidator clears the destination version of receipts, so that they match no object but still state the expected
// checksum. It rewrites their files in place, which needs no agreement between its clock and the cluster's.
type invalidator struct {
	destination store.Metadata
	// pending holds the receipts to invalidate, by file name.
	pending      map[string][]Receipt
	pendingCount int
	// err is the first failure.
	err error
}

func newInvalidator(destination store.Metadata) *invalidator {
	return &invalidator{destination: destination, pending: map[string][]Receipt{}}
}

func (v *invalidator) addReceipt(ctx context.Context, fileName string, receipt Receipt) {
	v.pending[fileName] = append(v.pending[fileName], receipt)
	// A receipt's strings keep its whole file in memory, so the file count is bounded as well.
	if v.pendingCount++; v.pendingCount == recordfile.MaxRecords || len(v.pending) > 2*maxRunCount {
		v.flushPending(ctx)
	}
}

func (v *invalidator) flushPending(ctx context.Context) {
	for fileName, receipts := range v.pending {
		v.err = cmp.Or(v.err, v.rewriteFile(ctx, fileName, receipts))
	}
	clear(v.pending)
	v.pendingCount = 0
}

func (v *invalidator) rewriteFile(ctx context.Context, fileName string, invalid []Receipt) error {
	stored, err := readFile(ctx, v.destination, fileName, Decode)
	if err != nil {
		return err
	}
	for _, receipt := range invalid {
		if rest := skipReceipts(stored, receipt.Key); len(rest) > 0 && rest[0] == receipt {
			rest[0].DestinationVersion = ""
		}
	}
	return writeReceipts(ctx, v.destination, fileName, stored)
}
