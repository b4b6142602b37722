package receipt

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

const withdrawalName = "withdrawal.json"

type withdrawalDocument struct {
	FormatVersion int `json:"format_version"`
	selection.Withdrawal
}

// ReadWithdrawal returns the destination's record of its last withdrawal, or nil if there is none.
func ReadWithdrawal(ctx context.Context, destination store.Metadata) (*selection.Withdrawal, error) {
	document, err := readDocument[withdrawalDocument](ctx, destination, withdrawalName)
	if isUndecodable(err) {
		return &selection.Withdrawal{IsUnreadable: true}, nil
	} else if document == nil {
		return nil, err
	}
	return &document.Withdrawal, nil
}

// WriteWithdrawal replaces that record.
func WriteWithdrawal(ctx context.Context, writer store.MetadataWriter, withdrawal *selection.Withdrawal) error {
	return writeDocument(ctx, writer.WriteMetadata, withdrawalName, withdrawalDocument{documentVersion, *withdrawal})
}
