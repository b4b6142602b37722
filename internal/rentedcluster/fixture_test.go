package rentedcluster

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	sourceRegion      = "aws:us-east-1"
	destinationRegion = "gcp:europe-west1"
)

// newTestCluster returns a cluster without providers, whose two work stores are directories.
func newTestCluster(t *testing.T) *Cluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	c := &Cluster{Log: io.Discard, directory: t.TempDir(), authority: authority}
	c.configPath = filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(c.configPath, nil, 0o600))
	c.Lease = cloud.DefaultLease
	c.CoordinatorLifetime = maxLifetime
	for _, region := range []string{sourceRegion, destinationRegion} {
		c.WorkStores = append(c.WorkStores, WorkStore{region, filepath.Join(t.TempDir(), "work")}.String())
	}
	return c
}

// buildTestLimitRecord returns the limit record of a job from sourceRegion.
func buildTestLimitRecord(state hopcopyv1.JobState) *wire.SpendLimitRecord {
	return &wire.SpendLimitRecord{Job: &hopcopyv1.Job{Id: "job-1", State: state, Spec: &hopcopyv1.JobSpec{
		Source:       &hopcopyv1.Location{Region: sourceRegion, Url: "s3://bucket/run"},
		Destinations: []*hopcopyv1.Location{{Region: destinationRegion, Url: "gs://bucket/run"}},
	}}}
}

// writeNextLimitRecord increments the sequence of limitRecord, and writes it as a coordinator does.
func writeNextLimitRecord(t *testing.T, c *Cluster, limitRecord *wire.SpendLimitRecord) {
	limitRecord.Sequence++
	name := fmt.Sprintf("%s/%s/%016x", identity.LimitRecordDirectory, limitRecord.Job.Id, limitRecord.Sequence)
	require.NoError(t, writeWorkFile(t.Context(), c.getWorkStoreURL(limitRecord.Job.Spec.Source.Region), name,
		storage.EncodeRecord(&wire.Record{Kind: &wire.Record_LimitRecord{LimitRecord: limitRecord}})))
}
