package store

import "context"

// With Options.DeliversOnce, the writers of all jobs together do not publish the newest content of a key again,
// whatever its source version, unless it is a sentinel.
// A publication whose content was published and is absent again succeeds with VersionConsumed.
// If the store cannot tell whether it was published, the result is an *ObjectError that wraps ErrUnresolved.
const (
	// VersionConsumed is the version of a published object that a consumer has removed. No object has it.
	VersionConsumed Version = "consumed"
	// PublicationDirectory is the metadata directory with the evidence of these publications. It may be deleted once each
	// of them has a receipt.
	PublicationDirectory = "publications"
)

// ClaimRemover is implemented by a Store that keeps claims below PublicationDirectory.
type ClaimRemover interface {
	// RemoveClaims lets keys be published again. It precedes their deletion by a job of a nested or enclosing root.
	RemoveClaims(ctx context.Context, keys []string) error
}
