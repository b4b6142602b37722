package destination

import (
	"context"
	"errors"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkLateRequests returns store.ErrOutage while an unanswered request of a job into this root, or into one above or
// below it, can change an object in the job's directories.
func (f *finisher) checkLateRequests(ctx context.Context) error {
	target, err := f.config.GetStore() // The fence of f.target hides the store's optional interfaces.
	checker, isChecker := target.(store.LateRequestChecker)
	if !isChecker || f.task.GetCheckOnly() {
		return err
	}
	checkRoots := func(roots []otherRoot) error {
		return pipeline.RunEach(ctx, pipeline.StreamSlice(roots), lookupConcurrency, f.checkOtherLateRequests)
	}
	var nested []otherRoot
	err = pipeline.RunTogether(
		func() error { return classifyRewrite(checker.CheckLateRequests(ctx, f.policy.Directories.ContainsKey)) },
		func() error { return checkRoots(f.listEnclosingRoots()) },
		func() error { return f.readEnclosingMarkers(ctx) }, // Its latency would otherwise follow the marker.
		func() (err error) {
			nested, err = f.readNestedRoots(ctx)
			return err
		})
	if err != nil {
		return err
	}
	return checkRoots(nested)
}

func (f *finisher) checkOtherLateRequests(ctx context.Context, root otherRoot) error {
	var checkErr error
	err := f.useOtherRoot(ctx, root, func(opened store.Store) error {
		if checker, isChecker := opened.(store.LateRequestChecker); isChecker {
			checkErr = checker.CheckLateRequests(ctx, func(key string) bool {
				relativeKey, isBelow := strings.CutPrefix(key, root.addedPrefix)
				return isBelow && f.policy.Directories.ContainsKey(root.removedPrefix+relativeKey)
			})
		}
		return checkErr
	})
	if errors.Is(checkErr, store.ErrChanged) {
		return classifyRewrite(checkErr)
	}
	return err
}

// classifyRewrite asks for another pass, which gives a rewritten object a receipt of its new version.
func classifyRewrite(err error) error {
	if errors.Is(err, store.ErrChanged) {
		return outcome.WithClass(outcome.StateLost, err)
	}
	return err
}
