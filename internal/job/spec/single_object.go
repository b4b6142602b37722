package spec

import (
	"context"
	"fmt"
	"os"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func formatObjectGlob(key string) string { return "/" + selection.EscapeName(key) }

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
		selectFile(spec, parent, path.Base(written))
	}
	return err
}

// SelectRemoteSingleObject is SelectSingleObject for a source that the gateways open with their own mounts or
// credentials. This machine's view is only a hint: the job fails if the gateways find no such object.
func SelectRemoteSingleObject(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File) {
	source := spec.GetSource()
	if written := spec.GetSelection().GetWrittenSourcePath(); isRegularFile(written) {
		selectFile(spec, path.Dir(written), path.Base(written))
	} else if source.GetRemote() == "" && source.GetEndpoint() != "" {
		// Without an endpoint, this machine may have no credentials, and the search for them takes seconds.
		selectBucketObject(ctx, spec, remotes)
	}
}

// ConvertToSingleObject returns a copy of spec whose source, which names one file or object, is that key of its parent.
func ConvertToSingleObject(spec *hopcopyv1.JobSpec) (*hopcopyv1.JobSpec, error) {
	converted := proto.CloneOf(spec)
	if converted.Selection == nil {
		converted.Selection = &hopcopyv1.Selection{}
	}
	if filePath, isDirectory := storeurl.GetDirectory(spec.GetSource().GetUrl()); isDirectory {
		selectFile(converted, path.Dir(filePath), path.Base(filePath))
	} else {
		selectLastComponent(converted)
	}
	return converted, validateObjectKey(converted)
}

// AlignSource returns spec in the form of existing if the gateways of that job have found spec's source to be one
// object, and otherwise spec itself.
func AlignSource(spec, existing *hopcopyv1.JobSpec) *hopcopyv1.JobSpec {
	if existing.GetSource().GetObjectKey() == "" || spec.GetSource().GetObjectKey() != "" {
		return spec
	}
	if converted, err := ConvertToSingleObject(spec); err == nil && existing.HasSameLocations(converted) {
		return converted
	}
	return spec
}

func isRegularFile(filePath string) bool {
	info, err := os.Stat(filePath)
	return err == nil && info.Mode().IsRegular()
}

func selectFile(spec *hopcopyv1.JobSpec, parent, name string) {
	spec.Selection.CopyLinks = true
	spec.Selection.WrittenSourcePath = ""
	selectKey(spec, parent, name)
}

// selectBucketObject leaves spec unchanged unless its source is an object in a bucket.
func selectBucketObject(ctx context.Context, spec *hopcopyv1.JobSpec, remotes remote.File) {
	if isBucketObject(ctx, spec.GetSource(), remotes) {
		selectLastComponent(spec)
	}
}

func selectLastComponent(spec *hopcopyv1.JobSpec) {
	parent, key := path.Split(spec.GetSource().GetUrl())
	selectKey(spec, strings.TrimSuffix(parent, "/"), key)
}

func selectKey(spec *hopcopyv1.JobSpec, parentURL, key string) {
	spec.Source.Url = parentURL
	spec.Source.ObjectKey = key
	spec.Selection.Rules = append(spec.Selection.Rules, &hopcopyv1.FilterRule{Glob: formatObjectGlob(key)})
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

// validateObjectKey keeps a job that lists one key from taking all others for removed.
func validateObjectKey(spec *hopcopyv1.JobSpec) error {
	key := spec.GetSource().GetObjectKey()
	for _, destination := range spec.GetDestinations() {
		if destination.GetObjectKey() != "" {
			return fmt.Errorf("destination %q has an object_key", destination.GetUrl())
		}
	}
	rules := spec.GetSelection().GetRules()
	if key != "" && (len(rules) != 1 || rules[0].GetExclude() || rules[0].GetGlob() != formatObjectGlob(key) ||
		spec.GetSelection().GetFileList() != nil) {
		return fmt.Errorf("the source is the one object %q, so its only filter is to include %q", key, formatObjectGlob(key))
	}
	return nil
}
