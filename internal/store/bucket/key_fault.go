package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

// maxKeyFaultCount is the number of keys that may fail without a success in between. More are an outage.
const maxKeyFaultCount = 16

// maxKeyFaultTimeout ends the retries of one key before the coordinator takes its task for a hang.
const maxKeyFaultTimeout = 10 * time.Minute

// errInternal marks a response with status 500.
var errInternal = errors.New("internal server error")

// A keyFaultDetector tells a key that always gets status 500 or ErrRevoked from an outage of one kind of request.
type keyFaultDetector struct {
	// timeout is store.Options.OutageTimeout.
	timeout    time.Duration
	faultCount atomic.Int64
}

// runRequest calls send, which has its own retries. If those end with status 500 at least twice and for the timeout,
// and probe succeeds after each round, the result is a *store.ObjectError of key. The second round covers an outage
// that has ended before the probe. ErrRevoked needs no timeout: the probe shows that the server knows the credential,
// so it has rejected the signature of this request.
func (d *keyFaultDetector) runRequest(key string, send, probe func() error) error {
	startTime := time.Now()
	for roundCount := 1; ; roundCount++ {
		err := send()
		if err == nil && d.faultCount.Load() != 0 {
			d.faultCount.Store(0)
		}
		isInternal := errors.Is(err, store.ErrOutage) && errors.Is(err, errInternal)
		if !isInternal && !errors.Is(err, ErrRevoked) || probe() != nil {
			return err
		}
		if roundCount < 2 || isInternal && time.Since(startTime) < min(d.timeout, maxKeyFaultTimeout) {
			continue
		}
		if d.faultCount.Add(1) > maxKeyFaultCount {
			return err
		}
		response, _ := errors.AsType[sanitizedError](err)
		return &store.ObjectError{
			Key: key,
			Err: fmt.Errorf("the server keeps failing for this key, but serves others: %w", response),
		}
	}
}

// probeReads reads one byte of a data object other than key.
func (r *objectReader) probeReads(ctx context.Context, key string) error {
	page, err := r.root.client.ListPage(ctx, ListRequest{Prefix: r.root.prefix})
	if err != nil {
		return err
	}
	objects := slices.DeleteFunc(page.Objects, func(object store.Object) bool {
		otherKey := r.root.convertObject(object).Key
		return otherKey == key || !isDataKey(otherKey) || object.Size == 0 || object.Class == store.ClassOffline
	})
	if len(objects) == 0 {
		return store.ErrNotFound
	}
	// The choice is random, so that a second faulty object does not always fail the probe.
	object := objects[mathrand.IntN(len(objects))]
	check := newDownloadCheck(object.Key, object, 0, 1)
	return r.root.client.GetObject(ctx, check.request, func(Download) error { return nil })
}

// runKeyRequest is keyFaultDetector.runRequest for a write of key.
func (w *writer) runKeyRequest(ctx context.Context, key string, send func() error) error {
	return w.faults.runRequest(key, send, func() error { return w.probeWrites(ctx) })
}

// probeWrites writes a file with the settings of a data object, replaces it by an upload, and deletes it.
func (w *writer) probeWrites(ctx context.Context) error {
	directory := joinName(stagingDirectory, w.jobID, rand.Text())
	probe := store.WholeObject{
		Source: store.Object{Key: joinName(store.MetadataDirectory, directory, "probe"), Size: 1}, Content: []byte{0},
	}
	_, err := w.root.client.PutObject(ctx, Target{Name: w.root.prefix + probe.Source.Key, IsData: true}, probe.Content)
	if err == nil {
		err = w.uploadSinglePart(ctx, directory, probe, skipWait)
	}
	return err
}

// probeDeletions deletes a data key that does not exist.
func (w *writer) probeDeletions(ctx context.Context) error {
	return ignoreNotFound(w.root.client.DeleteObject(ctx, w.root.prefix+rand.Text(), ""))
}
