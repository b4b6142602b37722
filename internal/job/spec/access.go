package spec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// accessCheckTimeout ends the check of a bucket that is slow or failing. The job then meets any denial itself.
const accessCheckTimeout = 10 * time.Second

// CheckStores checks on this machine the locations of a valid spec that isReachable accepts, and records their fees.
// A source must be readable, a destination directory readable or absent, and a destination bucket writable.
// An outage becomes the location's OpenFailure, on which the coordinator decides.
// It returns the buckets whose declared region the credentials cannot confirm.
func CheckStores(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File,
	isReachable func(*hopcopyv1.Location) bool,
) (unconfirmed []*hopcopyv1.Location, _ error) {
	locations := slices.DeleteFunc(spec.ListLocations(), func(l *hopcopyv1.Location) bool { return !isReachable(l) })
	errs := make([]error, len(locations))
	isUnconfirmed := make([]bool, len(locations))
	var checks sync.WaitGroup
	for index, location := range locations {
		checks.Go(func() {
			var err error
			switch isUnconfirmed[index], err = inspectStore(ctx, spec, location, remotes); {
			case err == nil, errors.Is(err, bucket.ErrInconclusive):
			case errors.Is(err, store.ErrOutage) && !spec.GetDryRun():
				location.OpenFailure = strings.ToValidUTF8(err.Error(), "\uFFFD")
			case location == spec.GetSource():
				errs[index] = fmt.Errorf("source: %w", SuggestSourceOptions(location, err))
			case location.GetPartner() != "":
				errs[index] = fmt.Errorf("partner %s: %w", location.GetPartner(), err)
			default:
				errs[index] = fmt.Errorf("destination: %w", err)
			}
		})
	}
	checks.Wait()
	for index, location := range locations {
		if isUnconfirmed[index] {
			unconfirmed = append(unconfirmed, location)
		}
	}
	return unconfirmed, cmp.Or(errs...)
}

// SuggestSourceOptions adds to the denial of a source the flags that public datasets need.
func SuggestSourceOptions(source *hopcopyv1.Location, err error) error {
	_, _, isBucket := backend.FindProvider(source.GetUrl())
	if !isBucket || !errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrOutage) ||
		errors.Is(err, bucket.ErrConfiguration) {
		return err
	}
	return fmt.Errorf("%w; a public bucket needs --anonymous, and a requester-pays bucket --requester-pays", err)
}

// CheckStore is CheckStores for one location of spec. It may also return bucket.ErrInconclusive.
func CheckStore(ctx context.Context, spec *hopcopyv1.JobSpec, location *hopcopyv1.Location, remotes remote.File) error {
	_, err := inspectStore(ctx, spec, location, remotes)
	return err
}

func inspectStore(ctx context.Context, spec *hopcopyv1.JobSpec, location *hopcopyv1.Location, remotes remote.File,
) (isRegionUnconfirmed bool, _ error) {
	if path, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory {
		// The trailing separator makes the open fail on anything else, instead of blocking on a FIFO.
		directory, err := os.Open(path + "/")
		if errors.Is(err, fs.ErrNotExist) && location != spec.GetSource() {
			return false, nil
		} else if err != nil {
			return false, err
		}
		return false, directory.Close()
	}
	opened, err := remotes.OpenStore(ctx, location, location.GetRegion())
	if err != nil {
		return false, err
	}
	defer opened.Close()
	target, isBucket := opened.(*bucket.Store)
	if !isBucket {
		return false, nil
	}
	return !target.IsRegionConfirmed(), checkBucket(ctx, spec, location, target)
}

func checkBucket(
	ctx context.Context,
	spec *hopcopyv1.JobSpec,
	location *hopcopyv1.Location,
	target *bucket.Store,
) error {
	fees, err := checkAccess(ctx, spec, location, target)
	// The gateways repeat the check of such a server, and warn.
	isChecked := location != spec.GetSource() && !spec.GetDryRun() && err == nil
	if err != nil && (!errors.Is(err, bucket.ErrIgnoresConditions) || RequiresConditions(spec)) {
		return fmt.Errorf("%s: %w", location.GetUrl(), err)
	}
	if location != spec.GetSource() || spec.GetDryRun() || spec.GetSelection().RestoresArchives() {
		ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
		defer cancel()
		fees.Replication = target.ReadReplicationPrice(ctx)
	}
	if isChecked || fees != (store.RequestFees{}) {
		location.Fees = &hopcopyv1.RequestFees{
			ReadNanodollars: int64(fees.Read), WriteNanodollars: int64(fees.Write), KeyNanodollars: int64(fees.Key),
			Checked: isChecked, ReplicationUsdPerGb: float64(fees.Replication),
		}
	}
	return nil
}

// RequiresConditions reports whether spec refuses a destination that ignores the precondition of a write.
func RequiresConditions(spec *hopcopyv1.JobSpec) bool {
	return spec.GetSelection().GetExisting().KeepsExisting() || spec.GetSelection().GetDeliverOnce()
}

func checkAccess(ctx context.Context, spec *hopcopyv1.JobSpec, location *hopcopyv1.Location, target *bucket.Store,
) (store.RequestFees, error) {
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	selected := spec.GetSelection()
	switch {
	case location.GetObjectKey() != "":
		return store.RequestFees{}, nil // SelectSingleObject has found the object, and nothing is listed.
	case location == spec.GetSource():
		matcher, err := selection.Compile(selected)
		if err != nil {
			return store.RequestFees{}, err
		}
		return target.CheckReadAccess(ctx, func(key string) bool {
			return selected.GetFileList() == nil && matcher.IsIncluded(key, false)
		})
	case spec.GetDryRun():
		return target.CheckReadAccess(ctx, func(key string) bool { return key == receipt.MarkerPath })
	default:
		return target.CheckWriteAccess(ctx, selected.GetDeleteRemoved() || len(selected.GetPublishLast()) > 0)
	}
}

// AddOptionFees gives each destination of a valid spec that has no fees those that its options imply.
func AddOptionFees(spec *hopcopyv1.JobSpec) {
	for _, location := range spec.GetDestinations() {
		options, found := location.GetOptions(), remote.ExtractOptions(location).Fees
		if found != (store.RequestFees{Replication: found.Replication}) ||
			options.GetStorageClass()+options.GetEncryptionKey() == "" {
			continue
		}
		provider, _, _ := backend.FindProvider(location.GetUrl())
		fees := provider.Classes[options.GetStorageClass()].GetRequestFees()
		location.Fees = &hopcopyv1.RequestFees{
			ReadNanodollars: int64(fees.Read), WriteNanodollars: int64(fees.Write), Checked: location.GetFees().GetChecked(),
			ReplicationUsdPerGb: float64(found.Replication),
		}
		if options.GetEncryptionKey() != "" && spec.GetDryRun() {
			location.Fees.KeyNanodollars = int64(store.KeyFee)
		}
	}
}
