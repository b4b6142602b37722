package bucket

import "time"

// SetMaxFenceCheckAge must be called before the store has a writer.
func (s *Store) SetMaxFenceCheckAge(age time.Duration) { s.root.maxFenceCheckAge = age }

// SetRetryTimeout must be called while the store has no request in flight.
func (s *Store) SetRetryTimeout(timeout time.Duration) { s.root.requester.retryTimeout = timeout }
