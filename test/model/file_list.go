package model

import (
	"context"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
)

// uploadFileList stores keys in the work store, as the coordinator does for cp. It returns nil without keys.
func uploadFileList(ctx context.Context, keys []string) (*hopcopyv1.ListReference, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	list, err := keylist.ParseFileList(ctx, strings.NewReader(strings.Join(keys, "\n")))
	if err != nil {
		return nil, err
	}
	defer list.Close()
	work, err := noRemotes.OpenStore(ctx, &hopcopyv1.Location{Url: workStoreURL}, "")
	if err != nil {
		return nil, err
	}
	defer work.Close()
	return list.Reference, list.UploadPieces(ctx,
		func(ctx context.Context, piece *hopcopyv1.ListPiece) error {
			return keylist.WritePiece(ctx, work, piece)
		})
}
