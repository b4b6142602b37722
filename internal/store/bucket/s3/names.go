package s3

import (
	"fmt"
	"regexp"
	"strings"
)

// accessPointPattern matches the ARN of an access point in the form that has no "/", and captures its region.
var accessPointPattern = regexp.MustCompile(`^arn:[a-z-]+:s3:([a-z0-9-]+):\d{12}:accesspoint:[a-z0-9-]+$`)

// unsupportedKinds holds the patterns of the names with which a job cannot keep its promises, and the reasons.
var unsupportedKinds = []struct {
	pattern *regexp.Regexp
	reason  string
}{
	{regexp.MustCompile(`--xa?-s3$|^arn:[^:]*:s3express:`), "a directory bucket, which does not list keys in order"},
	{regexp.MustCompile(`\.mrap$|^arn:[^:]*:s3::\d+:`), "a Multi-Region Access Point, whose traffic has no one price"},
	{regexp.MustCompile(`--ol-s3$|^arn:[^:]*:s3-object-lambda:`), "an Object Lambda Access Point, which alters content"},
	{regexp.MustCompile(`--op-s3$|^arn:[^:]*:s3-outposts:`), "on an Outpost, which no gateway can reach"},
	{regexp.MustCompile(`--table-s3$|^arn:[^:]*:s3(tables|vectors):`), "a table or vector bucket, which has no listing"},
}

// validateBucketName accepts a bucket, and the alias or the ARN of an access point.
func validateBucketName(name string) error {
	for _, kind := range unsupportedKinds {
		if kind.pattern.MatchString(name) {
			return fmt.Errorf("%q is %s; name a general purpose bucket or an access point", name, kind.reason)
		}
	}
	if strings.Contains(name, ":") && !accessPointPattern.MatchString(name) {
		return fmt.Errorf("%q is neither a bucket nor arn:aws:s3:REGION:ACCOUNT:accesspoint/NAME", name)
	}
	return nil
}

// parseAccessPointRegion returns "" unless name is the ARN of an access point.
func parseAccessPointRegion(name string) string {
	if match := accessPointPattern.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return ""
}

// formatARNs returns the resource of a bucket or an access point, and what precedes the key in those of its objects.
func formatARNs(name string) (bucketARN, objectPrefix string) {
	if parseAccessPointRegion(name) == "" {
		return "arn:aws:s3:::" + name, "arn:aws:s3:::" + name + "/"
	}
	bucketARN = strings.Replace(name, ":accesspoint:", ":accesspoint/", 1)
	return bucketARN, bucketARN + "/object/"
}
