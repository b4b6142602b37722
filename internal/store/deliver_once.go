package store

// With Options.DeliversOnce, the writers of all jobs together publish one version of a source object at most once,
// unless it is a sentinel. A publication whose object was published and is absent again succeeds with VersionConsumed.
// If the store cannot tell whether it was published, the result is an *ObjectError that wraps ErrUnresolved.
const (
	// VersionConsumed is the version of a published object that a consumer has removed. No object has it.
	VersionConsumed Version = "consumed"
	// PublicationDirectory is the metadata directory with the evidence of these publications. It may be deleted once each
	// of them has a receipt.
	PublicationDirectory = "publications"
)
