package testbed

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// SourceBucketURL is the location of a BucketServer's dataset.
const SourceBucketURL = "s3://source/data"

// A BucketServer is a process of bench/virtuals3.
type BucketServer struct {
	// Size is that of the dataset.
	Size units.Bytes
	url  string
}

// StartBucketServer runs bench/virtuals3 with flags until ctx ends. The results of later calls of NewCLI use it for S3.
func (b *Testbed) StartBucketServer(ctx context.Context, flags ...string) (*BucketServer, error) {
	path := filepath.Join(b.Directory, "virtuals3")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path,
		"github.com/hopcopy/hopcopy/bench/virtuals3")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build the bucket server: %w: %s", err, output)
	}
	address := harness.ChooseAddresses(1)[0]
	if err := exec.CommandContext(ctx, path, append(flags, "-listen", address, "-index", address)...).Start(); err != nil {
		return nil, err
	}
	server := &BucketServer{url: "http://" + address}
	b.environment = []string{
		"AWS_ENDPOINT_URL=" + server.url, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test",
	}
	startContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for server.fetchDocument("?size", &server.Size) != nil {
		if err := concurrent.Sleep(startContext, statusPollInterval); err != nil {
			return nil, fmt.Errorf("wait for the bucket server: %w", err)
		}
	}
	return server, nil
}

func (s *BucketServer) fetchDocument(path string, document any) error {
	response, err := http.Get(s.url + "/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(document)
}

// checkCopy fails if bucket has a corrupt object or had an early completion marker, or if isDone and it lacks an object.
func (s *BucketServer) checkCopy(bucket string, isDone bool) error {
	var report struct{ ExpectedObjects, PresentObjects, CorruptObjects, EarlyMarkers int }
	if err := s.fetchDocument(bucket+"?report", &report); err != nil {
		return err
	}
	if report.CorruptObjects+report.EarlyMarkers > 0 || isDone && report.PresentObjects != report.ExpectedObjects {
		return fmt.Errorf("bucket %s has %+v, expected a correct copy", bucket, report)
	}
	return nil
}
