package outage

import (
	"fmt"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// FormatRegionKey returns the key of a region for ListAnswerKeys.
func FormatRegionKey(region string) string { return "answered region " + region }

// FormatStoreKey returns the key that the locations in one bucket, or those of one directory, have in common.
func FormatStoreKey(location *hopcopyv1.Location) string {
	root, isDirectory := storeurl.GetDirectory(location.Url)
	if ancestors := storeurl.ListAncestors(location.Url); !isDirectory && len(ancestors) > 0 {
		root = ancestors[0]
	}
	return fmt.Sprintf("answered store %q %q %q %q", location.Region, location.Endpoint, location.Account,
		strings.TrimSuffix(root, "/"))
}

// ListAnswerKeys returns the keys of the stores and regions that have answered a job. The records of earlier releases
// have no mask, and count in full if the job was admitted.
func ListAnswerKeys(record *wire.JobRecord) (keys []string) {
	for index, location := range record.Job.Spec.ListLocations() {
		if record.AnsweredMask&(1<<index) != 0 || record.AnsweredMask == 0 && record.Job.AdmittedPlan != nil {
			keys = append(keys, FormatRegionKey(location.Region), FormatStoreKey(location))
		}
	}
	return keys
}
