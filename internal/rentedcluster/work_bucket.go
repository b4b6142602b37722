package rentedcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	awsconfig "github.com/aws/aws-sdk-go-v2/config"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// A WorkStore holds the state of the jobs whose source is in its region.
type WorkStore struct{ Region, URL string }

func (w WorkStore) String() string { return w.Region + "=" + w.URL }

func (s *Settings) listWorkStores() (stores []WorkStore) {
	for _, entry := range s.WorkStores {
		region, url, _ := strings.Cut(entry, "=")
		stores = append(stores, WorkStore{region, url})
	}
	return stores
}

// ListWorkStoreURLs returns the work stores of all source regions.
func (s *Settings) ListWorkStoreURLs() (urls []string) {
	for _, work := range s.listWorkStores() {
		urls = append(urls, work.URL)
	}
	return urls
}

// getWorkStoreURL returns an empty URL if region has no work store yet.
func (s *Settings) getWorkStoreURL(region string) string {
	for _, work := range s.listWorkStores() {
		if work.Region == region {
			return work.URL
		}
	}
	return ""
}

func (c *Cluster) saveWorkStores() error {
	return config.SetValues(c.configPath, Section, map[string]string{"work_stores": strings.Join(c.WorkStores, ",")})
}

// chooseRegion returns an empty name if no provider can create a bucket.
func (c *Cluster) chooseRegion(ctx context.Context) string {
	switch {
	case len(c.WorkStores) > 0:
		return c.listWorkStores()[0].Region
	case slices.Contains(c.Providers, "aws"):
		loaded, _ := awsconfig.LoadDefaultConfig(ctx) // The driver has reported any error.
		return "aws:" + cmp.Or(loaded.Region, "us-east-1")
	case slices.Contains(c.Providers, "gcp"):
		return "gcp:us-central1"
	default:
		return ""
	}
}

// An ownBucket is the work store that hopcopy creates in a region.
type ownBucket struct {
	// BucketCreator is nil if the provider's driver cannot create one.
	cloud.BucketCreator
	region, name, url string
}

func (c *Cluster) describeOwnBucket(ctx context.Context, regionName string) (ownBucket, error) {
	provider, region := cloud.SplitRegion(regionName)
	if backend.FindScheme(provider) == "" || !slices.Contains(c.Providers, provider) {
		return ownBucket{}, fmt.Errorf("--region is %q, expected a region with buckets at one of %v", regionName, c.Providers)
	}
	driver, err := providers.Connect(ctx, provider, c.authority.DeriveClusterID())
	creator, _ := driver.(cloud.BucketCreator)
	name, url := c.formatOwnBucket(regionName)
	return ownBucket{creator, region, name, url}, err
}

func (c *Cluster) formatOwnBucket(regionName string) (name, url string) {
	provider, region := cloud.SplitRegion(regionName)
	name = "hopcopy-" + c.authority.DeriveClusterID() + "-" + region
	return name, backend.FindScheme(provider) + "://" + name
}

// listOwnBucketURLs returns the work stores that hopcopy has created.
func (c *Cluster) listOwnBucketURLs() (urls []string) {
	for _, work := range c.listWorkStores() {
		if _, url := c.formatOwnBucket(work.Region); url == work.URL {
			urls = append(urls, url)
		}
	}
	return urls
}

// recreateWorkBuckets creates each recorded bucket of hopcopy's own that cannot be read.
func (c *Cluster) recreateWorkBuckets(ctx context.Context) error {
	for _, work := range c.listWorkStores() {
		bucket, err := c.describeOwnBucket(ctx, work.Region)
		if err != nil || work.URL != bucket.url || bucket.BucketCreator == nil ||
			coordinator.CheckWorkStoreOwner(ctx, work.URL, c.authority.DeriveClusterID()) == nil {
			continue
		}
		fmt.Fprintf(c.Log, "Creating the work bucket %s again. If it was deleted, its jobs and their spend are lost.\n",
			work.URL)
		if err := bucket.CreateBucket(ctx, bucket.region, bucket.name); err != nil {
			return err
		}
	}
	return nil
}

// prepareWorkStore returns the URL of the work store of work.Region.
// If there is none, it records work.URL or a new bucket.
func (c *Cluster) prepareWorkStore(ctx context.Context, work WorkStore) (string, error) {
	if url := c.getWorkStoreURL(work.Region); url != "" && cmp.Or(work.URL, url) != url {
		return "", fmt.Errorf("the work store %s holds the spend of earlier jobs; to abandon it, remove it from %s",
			url, c.configPath)
	} else if url != "" {
		return url, nil
	}
	bucket, err := c.describeOwnBucket(ctx, work.Region)
	switch {
	case err != nil || work.URL != "":
	case bucket.BucketCreator == nil:
		err = fmt.Errorf("jobs from %s need an existing container there; run 'hopcopy init --region %[1]s --work-store URL'",
			work.Region)
	default:
		work.URL = bucket.url
		fmt.Fprintf(c.Log, "Creating the work bucket %s.\n", work.URL)
		err = bucket.CreateBucket(ctx, bucket.region, bucket.name)
	}
	c.WorkStores = append(c.WorkStores, work.String())
	if err := cmp.Or(err, c.validate()); err != nil {
		return "", err
	}
	opened, err := backend.Open(ctx, work.URL, store.Options{Region: work.Region})
	if err != nil {
		return "", err
	}
	err = cmp.Or(opened.Close(), coordinator.CheckWorkStoreOwner(ctx, work.URL, c.authority.DeriveClusterID()))
	if err == nil {
		_, err = workstore.Initialize(ctx, work.URL, false)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", work.URL, err)
	}
	return work.URL, c.saveWorkStores()
}
