package gateway

import (
	"context"
	"errors"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/verification"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// prepareVerifier returns a function that opens the stores of a verification on first use.
func (o *storeOpener) prepareVerifier() func() (*verification.Verifier, error) {
	spec := o.assignment.GetSpec()
	location := spec.GetSource()
	getRoot := o.prepareStore(location)
	getWork := o.prepareStore(&hopcopyv1.Location{Url: o.assignment.GetWorkStoreUrl()})
	openURL := func(ctx context.Context, url string) (store.Store, error) {
		return o.openRelatedStore(ctx, url, location, getRoot)
	}
	return concurrent.CacheSuccess(func() (*verification.Verifier, error) {
		root, err := getRoot()
		if err != nil {
			return nil, err
		}
		work, err := getWork()
		if err != nil {
			return nil, err
		}
		tree := receipt.NewTree(root, func(ctx context.Context, prefix string) (store.Store, error) {
			return openURL(ctx, strings.TrimSuffix(location.GetUrl(), "/")+"/"+strings.TrimSuffix(prefix, "/"))
		})
		tree.Ancestors = receipt.ListAncestors(location.GetUrl(), openURL)
		o.registerStore(tree)
		return &verification.Verifier{
			JobID: o.config.Launch.GetJobId(), Spec: spec.GetVerification(), Tree: tree, Work: work,
			ReaderCount: backend.CountReaders(location.GetUrl()), MemoryLimit: computeBufferBytes(o.assignment) / 2,
		}, nil
	})
}

func (r *roles) runVerifyTask(ctx context.Context, task *wire.Task) (*wire.TaskResult, error) {
	verifier, err := r.getVerifier()
	if err != nil {
		return nil, err
	}
	result, err := verifier.RunTask(ctx, task)
	switch {
	case errors.Is(err, store.ErrUnordered): // The store sorts its later listings.
		err = outcome.WithClass(outcome.Interrupted, err)
	case errors.Is(err, verification.ErrTooManyNested), errors.Is(err, recordfile.ErrCorrupt),
		errors.Is(err, recordfile.ErrVersion), err != nil && outcome.ClassifyError(err) == outcome.StateLost:
		err = outcome.WithClass(outcome.Fatal, err)
	}
	return result, err
}
