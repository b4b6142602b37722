package gcp

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"strings"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

func (d *driver) callStorage(ctx context.Context, method, path string, input any) error {
	api := d.api
	emulator := os.Getenv("STORAGE_EMULATOR_HOST")
	if emulator != "" {
		api.Authorize = func(*http.Request, []byte) error { return nil }
	}
	endpoint := cmp.Or(emulator, "https://storage.googleapis.com")
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	return api.CallJSON(ctx, method, endpoint+"/storage/v1/b"+path, input, nil)
}

// CreateBucket turns soft delete off, which would bill each replaced spend limit record for a week.
func (d *driver) CreateBucket(ctx context.Context, region, name string) error {
	return cloud.IgnoreStatus(d.callStorage(ctx, http.MethodPost, "?project="+d.project, cloud.Object{
		"name": name, "location": region, "labels": cloud.Object{cloud.ClusterTag: d.clusterID},
		"softDeletePolicy": cloud.Object{"retentionDurationSeconds": "0"},
		"iamConfiguration": cloud.Object{"uniformBucketLevelAccess": cloud.Object{"enabled": true}},
	}), http.StatusConflict)
}

func (d *driver) DeleteBucket(ctx context.Context, _, name string) error {
	return d.callStorage(ctx, http.MethodDelete, "/"+name, nil)
}
