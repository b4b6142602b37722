package spec

import (
	"context"
	"os"
	"path"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// GetContentURL returns the URL of all that a job reads or writes at location.
func GetContentURL(location *hopcopyv1.Location) string {
	if location.GetObjectKey() == "" {
		return location.GetUrl()
	}
	parent, _ := storeurl.GetDirectory(location.GetUrl())
	return strings.TrimSuffix(parent, "/") + "/" + location.GetObjectKey()
}

// SelectSingleObject turns a source that names one file or object on this machine into that key of its parent.
func SelectSingleObject(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File) error {
	written := spec.GetSelection().GetWrittenSourcePath()
	if !isRegularFile(written) {
		selectBucketObject(ctx, spec, remotes)
		return nil
	}
	// The copy of a symbolic link has the link's name.
	parent, err := ResolvePath(path.Dir(written))
	if err == nil {
		selection.SelectFile(spec, parent, path.Base(written))
	}
	return err
}

// SelectRemoteSingleObject is SelectSingleObject for a source that the gateways open with their own mounts or
// credentials. This machine's view is only a hint: the job fails if the gateways find no such object.
func SelectRemoteSingleObject(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File) {
	source := spec.GetSource()
	if written := spec.GetSelection().GetWrittenSourcePath(); isRegularFile(written) {
		selection.SelectFile(spec, path.Dir(written), path.Base(written))
	} else if source.GetRemote() == "" && source.GetEndpoint() != "" {
		// Without an endpoint, this machine may have no credentials, and the search for them takes seconds.
		selectBucketObject(ctx, spec, remotes)
	}
}

func isRegularFile(filePath string) bool {
	info, err := os.Stat(filePath)
	return err == nil && info.Mode().IsRegular()
}

// selectBucketObject leaves spec unchanged unless its source is an object in a bucket.
func selectBucketObject(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File) {
	if isBucketObject(ctx, spec.GetSource(), remotes) {
		selection.SelectLastComponent(spec)
	}
}

// isBucketObject leaves any error to CheckStores.
func isBucketObject(ctx context.Context, source *hopcopyv1.Location, remotes remote.File) bool {
	if !storeurl.GetFeatures(source.GetUrl()).BillsRequests {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	opened, err := remotes.OpenStore(ctx, source, "")
	if err != nil {
		return false
	}
	defer opened.Close()
	return opened.(*bucket.Store).IsSingleObject(ctx)
}
