package bucket

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

// SetMaxFenceCheckAge must be called before the store has a writer.
func (s *Store) SetMaxFenceCheckAge(age time.Duration) { s.root.maxFenceCheckAge = age }

// SetRetryTimeout must be called while the store has no request in flight.
func (s *Store) SetRetryTimeout(timeout time.Duration) { s.root.requester.retryTimeout = timeout }

// ListUploads requires a store on S3.
func (s *Store) ListUploads(ctx context.Context) ([]Upload, error) {
	return s.root.client.(UploadLister).ListUploads(ctx, s.root.prefix)
}

// SetCreationGracePeriod replaces defaultCreationGracePeriod.
func (s *Store) SetCreationGracePeriod(gracePeriod time.Duration) {
	s.root.creationGracePeriod = gracePeriod
}

// ReadProvenance returns the value of ProvenanceName.
func (s *Store) ReadProvenance(ctx context.Context, object store.Object) (string, error) {
	return s.readProvenance(ctx, object)
}

// SetOutcomeTimeout replaces defaultOutcomeTimeout.
func (s *Store) SetOutcomeTimeout(timeout time.Duration) { s.root.outcomeTimeout = timeout }

// DeleteAsConsumer deletes key without any record, as another program does.
func (s *Store) DeleteAsConsumer(ctx context.Context, key string) error {
	return s.root.client.DeleteObject(ctx, s.root.prefix+key, "")
}
