package storeurl

import (
	"net/url"
	"regexp"
	"strings"
)

// A spelling is a provider's other name of a bucket. Its pattern is followed by "/" and a prefix, or by nothing.
type spelling struct {
	pattern *regexp.Regexp
	// canonical and endpoint are templates of Regexp.Expand. endpoint is empty unless the spelling has a host.
	canonical, endpoint string
}

func newSpelling(pattern, canonical, endpoint string) spelling {
	return spelling{regexp.MustCompile(`^` + pattern + `(?P<prefix>/.*)?$`), canonical, endpoint}
}

const (
	amazonHost, amazonEndpoint = `s3(?:[.-][a-z0-9.-]+)?\.amazonaws\.com(?:\.cn)?`, "https://s3.amazonaws.com"
	googleEndpoint             = "https://storage.googleapis.com"
	azureHost                  = `(?P<account>[a-z0-9]+)\.(?:blob|dfs)\.(?P<cloud>core\.[a-z.]+)`
	azureEndpoint              = "https://${account}.blob.${cloud}"
)

var spellings = []spelling{
	newSpelling(`s3[an]://([^/]+)`, "s3://$1", ""),
	newSpelling(`s3://arn:[a-z-]+:s3:::([^/]+)`, "s3://$1", ""),
	// The SDK also takes a ":" before the name, which keeps the ARN in one component.
	newSpelling(`s3://(arn:[^/]+:accesspoint)/([^/]+)`, "s3://$1:$2", ""),
	newSpelling(`https://([a-z0-9-]+)-(\d{12})\.s3-accesspoint\.([a-z0-9-]+)\.amazonaws\.com`,
		"s3://arn:aws:s3:$3:$2:accesspoint:$1", amazonEndpoint),
	newSpelling(`https://([a-z0-9.-]+)\.`+amazonHost, "s3://$1", amazonEndpoint),
	newSpelling(`https://`+amazonHost+`/([^/]+)`, "s3://$1", amazonEndpoint),
	newSpelling(`gcs://([^/]+)`, "gs://$1", ""),
	newSpelling(`https://storage\.(?:googleapis|cloud\.google)\.com/([^/]+)`, "gs://$1", googleEndpoint),
	newSpelling(`https://([a-z0-9._-]+)\.storage\.googleapis\.com`, "gs://$1", googleEndpoint),
	newSpelling(`(?:az|abfss?|wasbs?)://([^/@]+)@`+azureHost, "az://$1@${account}", azureEndpoint),
	newSpelling(`https://`+azureHost+`/(?P<container>[^/]+)`, "az://${container}@${account}", azureEndpoint),
}

// Canonicalize returns the s3://, gs:// or az:// URL of a bucket in another spelling, and any other location unchanged.
// endpoint is the service that the spelling names, or "".
func Canonicalize(location string) (canonical, endpoint string) {
	for _, s := range spellings {
		match := s.pattern.FindStringSubmatchIndex(location)
		if match == nil {
			continue
		}
		expand := func(template string) string { return string(s.pattern.ExpandString(nil, template, location, match)) }
		canonical = expand(s.canonical + "${prefix}")
		if unescaped, err := url.PathUnescape(canonical); err == nil && strings.HasPrefix(location, "https://") {
			canonical = unescaped
		}
		return canonical, expand(s.endpoint)
	}
	return location, ""
}
