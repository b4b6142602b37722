package membucket

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// A restore takes up to maxRestoreSteps times restoreStep, and has the price of S3 Glacier Deep Archive.
const (
	restoreStep     = 3 * time.Second
	maxRestoreSteps = 7
)

func computeRestoreFeeUSD(size int, isBulk bool) float64 {
	usdPerThousand, usdPerGiB := 0.10, 0.02
	if isBulk {
		usdPerThousand, usdPerGiB = 0.025, 0.0025
	}
	return usdPerThousand/1000 + usdPerGiB*float64(size)/(1<<30)
}

// ExpireRestoredCopies also forgets the restores in progress. It requires RunLocked.
func (s *Service) ExpireRestoredCopies() { clear(s.readyTimesByGeneration) }

func (s *Service) isOffline(object *Object) bool {
	readyTime, isRequested := s.readyTimesByGeneration[object.Generation]
	return object.IsArchived && (!isRequested || time.Now().Before(readyTime))
}

func (s *Service) describeArchive(described *bucket.Description, object *Object) {
	if object.IsArchived {
		described.Archive = store.ArchiveDeep
	}
	if s.isOffline(object) {
		described.Class = store.ClassOffline
		_, described.IsRestoring = s.readyTimesByGeneration[object.Generation]
	}
}

// RestoreInPlace implements bucket.InPlaceRestorer.
func (c *client) RestoreInPlace(ctx context.Context, named store.Object, terms store.RestoreTerms) error {
	s := c.bucket.service
	_, err := sendRequest(
		ctx,
		c,
		OperationRestore,
		bucket.DescribeWrite(named.Key),
		func(request *Request) (*Object, error) {
			object, err := c.bucket.findObject(named.Key, "")
			if err != nil {
				return nil, err
			} else if !object.IsArchived {
				return nil, bucket.ErrArchived // S3 answers InvalidObjectState.
			}
			if _, isRequested := s.readyTimesByGeneration[object.Generation]; !isRequested {
				delay := time.Duration(object.Generation%maxRestoreSteps) * restoreStep
				s.readyTimesByGeneration[object.Generation] = time.Now().Add(delay)
				s.ObserveRestore(request, terms.IsBulk, computeRestoreFeeUSD(len(object.Content), terms.IsBulk))
			}
			return object, nil
		},
	)
	return err
}

// ReadRestoreExpiry implements bucket.InPlaceRestorer. A copy outlasts each job.
func (c *client) ReadRestoreExpiry(ctx context.Context, object store.Object) (time.Time, error) {
	_, err := c.readHeaders(ctx, object)
	return time.Now().Add(48 * time.Hour), err
}
