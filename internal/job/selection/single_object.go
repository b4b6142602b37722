package selection

import (
	"fmt"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func formatObjectGlob(key string) string { return "/" + EscapeName(key) }

// ConvertToSingleObject returns a copy of spec whose source, which names one file or object, is that key of its parent.
func ConvertToSingleObject(spec *hopcopyv1.JobSpec) (*hopcopyv1.JobSpec, error) {
	converted := proto.CloneOf(spec)
	if converted.Selection == nil {
		converted.Selection = &hopcopyv1.Selection{}
	}
	if filePath, isDirectory := storeurl.GetDirectory(spec.GetSource().GetUrl()); isDirectory {
		SelectFile(converted, path.Dir(filePath), path.Base(filePath))
	} else {
		SelectLastComponent(converted)
	}
	return converted, ValidateObjectKey(converted)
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

// SelectFile makes the file name in the directory parent the source of spec.
func SelectFile(spec *hopcopyv1.JobSpec, parent, name string) {
	spec.Selection.CopyLinks = true
	spec.Selection.WrittenSourcePath = ""
	selectKey(spec, parent, name)
}

// SelectLastComponent makes the source of spec, an object in a bucket, that key of its parent prefix.
func SelectLastComponent(spec *hopcopyv1.JobSpec) {
	parent, key := path.Split(spec.GetSource().GetUrl())
	selectKey(spec, strings.TrimSuffix(parent, "/"), key)
}

func selectKey(spec *hopcopyv1.JobSpec, parentURL, key string) {
	spec.Source.Url = parentURL
	spec.Source.ObjectKey = key
	spec.Selection.Rules = append(spec.Selection.Rules, &hopcopyv1.FilterRule{Glob: formatObjectGlob(key)})
}

// ValidateObjectKey keeps a job that lists one key from taking all others for removed, and from missing a sentinel.
func ValidateObjectKey(spec *hopcopyv1.JobSpec) error {
	key := spec.GetSource().GetObjectKey()
	for _, destination := range spec.GetDestinations() {
		if destination.GetObjectKey() != "" {
			return fmt.Errorf("destination %q has an object_key", destination.GetUrl())
		}
	}
	rules := spec.GetSelection().GetRules()
	if key != "" && (len(rules) != 1 || rules[0].GetExclude() || rules[0].GetGlob() != formatObjectGlob(key) ||
		spec.GetSelection().GetFileList() != nil || len(spec.GetSelection().GetDirectories()) > 0) {
		return fmt.Errorf("the source is the one object %q, so its only filter is to include %q", key, formatObjectGlob(key))
	}
	if key != "" && len(spec.GetSelection().GetPublishLast()) > 0 {
		return fmt.Errorf("the source is the one object %q, so --publish-last cannot find the sentinel of its directory; "+
			"use that directory as the source, with --include %q", key, formatObjectGlob(key))
	}
	return nil
}
