package store

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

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
	// InspectArchive sets Class, Archive and IsRestoring.
	InspectArchive(ctx context.Context, object *Object) error
}

// MaxRestoreRate is in requests per second. Amazon S3 allows an account 1,000.
const MaxRestoreRate = 900

// RestoredCopyPrefix starts the names of the metadata files that are a source's restored copies. It follows all other
// names in byte order.
const RestoredCopyPrefix = "~restored-"

// RestoreTerms apply to all restores of a job.
type RestoreTerms struct {
	IsBulk bool
	// Days is the lifetime of a restored copy.
	Days int
	// HoldTime is the least remaining lifetime of a copy that is not extended.
	HoldTime time.Duration
}

// Restorer is implemented by a Store whose objects may have an Archive.
type Restorer interface {
	// RestoreObject starts the restore of an object with ClassOffline, or extends the copy of another one.
	// The provider bills no second retrieval for a repeated call.
	RestoreObject(ctx context.Context, object Object, terms RestoreTerms) error
	// DeleteRestoredCopies deletes the copies of Options.RestoringJobID that do not expire.
	DeleteRestoredCopies(ctx context.Context) error
}

// A RestorePrice has list prices, and the longest duration that the provider states.
type RestorePrice struct {
	PerGB      units.USDPerGB
	PerRequest units.Money
	Duration   time.Duration
	// PerGBMonth is for the storage of the restored copy.
	PerGBMonth units.USDPerGB
	// ExtraDays are billed after the lifetime of a copy.
	ExtraDays int
}

// Amazon S3 rounds an expiry up to midnight. Azure bills a deleted blob during its soft delete, which a container's
// credentials cannot read; the portal's default is 7 days.
const s3ExtraDays, azureExtraDays = 1, 7

var azureRestorePrice = RestorePrice{0.02, 500_000, 15 * time.Hour, 0.021, azureExtraDays}

var restorePrices = [MaxArchive + 1]struct{ standard, bulk RestorePrice }{
	ArchiveFlexible: {
		RestorePrice{0.01, 50_000, 5 * time.Hour, 0.023, s3ExtraDays}, RestorePrice{0, 0, 12 * time.Hour, 0.023, s3ExtraDays},
	},
	ArchiveDeep: {
		RestorePrice{0.02, 100_000, 12 * time.Hour, 0.023, s3ExtraDays},
		RestorePrice{0.0025, 25_000, 48 * time.Hour, 0.023, s3ExtraDays},
	},
	ArchiveTiered:     {RestorePrice{Duration: 5 * time.Hour}, RestorePrice{Duration: 12 * time.Hour}},
	ArchiveTieredDeep: {RestorePrice{Duration: 12 * time.Hour}, RestorePrice{Duration: 48 * time.Hour}},
	ArchiveAzure:      {azureRestorePrice, azureRestorePrice},
}

// GetRestorePrice returns the zero value for ArchiveNone and ArchiveUnknown.
func (a Archive) GetRestorePrice(isBulk bool) RestorePrice {
	if isBulk {
		return restorePrices[a].bulk
	}
	return restorePrices[a].standard
}

// AddReplication returns the price in an account with RequestFees.Replication, which stores each copy in two regions.
func (p RestorePrice) AddReplication(replication units.USDPerGB) RestorePrice {
	if replication > 0 {
		p.PerGB += replication
		p.PerGBMonth *= 2
	}
	return p
}

// ComputeFee returns the cost of keeping copies of objectCount objects of size in total for days, and of their retrieval
// if isRetrieved.
func (p RestorePrice) ComputeFee(objectCount int64, size units.Bytes, days int, isRetrieved bool) units.Money {
	const daysPerMonth = 30
	price := p.PerGBMonth * units.USDPerGB(days+p.ExtraDays) / daysPerMonth
	if isRetrieved {
		price += p.PerGB
	}
	return price.ComputeCost(size) + units.Money(objectCount)*p.PerRequest
}
