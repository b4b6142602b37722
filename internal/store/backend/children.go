package backend

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/store"
)

// VisitChildren implements store.DirectoryLister. It admits one request, however large the directory is.
func (s *retryingStore) VisitChildren(ctx context.Context, directory string, visit func(key string)) error {
	return s.retryRequest(ctx, oneWrite, func() error { return store.VisitChildren(ctx, s.inner, directory, visit) })
}
