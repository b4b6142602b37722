package store

import "context"

// Archive groups the providers' offline tiers by the price and the duration of a restore. Manifests store its values.
type Archive uint8

const (
	// ArchiveNone is an object that needs no restore.
	ArchiveNone Archive = iota
	// ArchiveUnknown is a listed object of S3 Intelligent-Tiering. Only ArchiveInspector shows whether it is offline.
	ArchiveUnknown
	// ArchiveFlexible is S3 Glacier Flexible Retrieval.
	ArchiveFlexible
	// ArchiveDeep is S3 Glacier Deep Archive.
	ArchiveDeep
	// ArchiveTiered is the Archive Access tier of S3 Intelligent-Tiering.
	ArchiveTiered
	// ArchiveTieredDeep is its Deep Archive Access tier.
	ArchiveTieredDeep
	// ArchiveAzure is Azure's Archive tier.
	ArchiveAzure

	// MaxArchive is the highest Archive.
	MaxArchive = ArchiveAzure
)

// ArchiveInspector is implemented by a Store whose listings have objects with ArchiveUnknown.
type ArchiveInspector interface {
	// InspectArchive sets the Class and the Archive of object.
	InspectArchive(ctx context.Context, object *Object) error
}
