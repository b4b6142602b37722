package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A serverCheck tests an S3-compatible server before the first change of a data key, if no client has done so.
// It does not precede the writes of metadata, so that a job on a refused server can still be canceled.
type serverCheck struct {
	checker                            *accessChecker
	deletesObjects, requiresConditions bool
	isPending                          atomic.Bool
	checks                             singleflight.Group
}

// requireSafeServer returns store.ErrUnavailable for a server that ignores a checksum, or a precondition that
// the job requires.
func (c *serverCheck) requireSafeServer(ctx context.Context, jobID string) error {
	if !c.isPending.Load() {
		return nil
	}
	_, err := shareCall(ctx, &c.checks, func() (struct{}, error) {
		if !c.isPending.Load() {
			return struct{}{}, nil
		}
		err := c.probeServer(ctx, jobID)
		c.isPending.Store(err != nil)
		return struct{}{}, err
	})
	return err
}

// StartServerCheck implements store.ServerChecker.
func (s *Store) StartServerCheck(ctx context.Context, jobID string) (wait func()) {
	if !s.server.isPending.Load() {
		return func() {}
	}
	var check sync.WaitGroup
	check.Go(func() { _ = s.server.requireSafeServer(ctx, jobID) }) // After an error, it stays pending.
	return check.Wait
}

func (c *serverCheck) probeServer(ctx context.Context, jobID string) error {
	name := joinName(stagingDirectory, jobID, rand.Text(), "probe") // The end of the job removes it after a crash.
	if err := c.checker.metadata.WriteMetadata(ctx, name, nil); err != nil {
		return err
	}
	target := Target{Name: c.checker.root.getMetadataPrefix() + name}
	err := cmp.Or(c.checker.checkChecksums(ctx, target), c.checker.checkConditions(ctx, target, c.deletesObjects))
	switch {
	case err == nil:
		c.checker.root.requester.checksPreconditions.Store(false)
	case errors.Is(err, ErrIgnoresConditions) && !c.requiresConditions:
		c.checker.root.addWarning(fmt.Sprintf("%v; each key is read just before its write, "+
			"which misses an edit between the two requests, and a lost gateway's late write", err))
		err = nil
	case !errors.Is(err, ErrInconclusive):
		err = fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	}
	return cmp.Or(err, c.checker.metadata.deleteFile(ctx, name))
}

type uncheckedKey struct{}

// withoutPreconditionCheck leaves the preconditions of the writes under the result to the server.
func withoutPreconditionCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, uncheckedKey{}, true)
}

// addPreconditionCheck extends the write guard of ctx by a read of name, if the server may ignore *precondition.
func (r *Requester) addPreconditionCheck(ctx context.Context, name string, precondition *store.Version,
) context.Context {
	if *precondition == "" || !r.checksPreconditions.Load() || ctx.Value(uncheckedKey{}) != nil {
		return ctx
	}
	guard := getWriteGuard(ctx)
	return withWriteGuard(ctx, func(ctx context.Context) error {
		ctx = withWriteGuard(ctx, nil)
		if guard != nil {
			if err := guard(ctx); err != nil {
				return err
			}
		}
		object, err := r.statObject(ctx, name)
		if errors.Is(err, store.ErrNotFound) {
			object.Version, err = VersionAbsent, nil
		}
		if err == nil && ExtractTag(object.Version) != ExtractTag(*precondition) {
			return fmt.Errorf("%q: %w", name, store.ErrChanged)
		}
		return err
	})
}
