// Package storeurl interprets the location of a store, which is a directory path or a URL, without opening it.
package storeurl

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

// The supported URL schemes.
const (
	SchemeFile      = "file"
	SchemeSynthetic = "synthetic"
	SchemeS3        = "s3"
	SchemeGCS       = "gs"
	SchemeAzure     = "az"
)

var schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*)://`)

// ParseScheme returns "" for a directory path.
func ParseScheme(location string) string {
	if match := schemePattern.FindStringSubmatch(location); match != nil {
		return match[1]
	}
	return ""
}

// GetFeatures returns the features of the store at location.
func GetFeatures(location string) store.Features {
	features := store.Features{BillsRequests: true, ReadConcurrency: store.MaxRequestConcurrency}
	switch ParseScheme(location) {
	case SchemeS3:
		features.MaxPartCount = store.MaxS3PartCount
		features.HasPartRecords = true
		features.StreamsParts = true
		features.HasObjectCRCs = true
	case SchemeAzure:
		features.MaxPartCount = store.MaxAzurePartCount
		features.StoresMD5 = true
		features.RestoresByCopying = true
	case SchemeGCS:
		features.MaxPartCount = 50_000 // Composition has no limit. This one bounds the time to list the parts.
		features.HasObjectCRCs = true
	default:
		return store.Features{NeedsSync: true}
	}
	return features
}

// GetDirectory returns the path of a directory location. It returns any other location unchanged, and false.
func GetDirectory(location string) (path string, isDirectory bool) {
	scheme := ParseScheme(location)
	if parsed, err := url.Parse(location); err == nil && scheme == SchemeFile {
		return parsed.Path, true
	}
	return location, scheme == ""
}

// ReplaceDirectory returns a directory location with its path replaced. It leaves a URL without a path unchanged.
// It percent-encodes path only if necessary, because the spelling of a location identifies an unfinished job.
func ReplaceDirectory(location, path string) string {
	oldPath, _ := GetDirectory(location)
	if oldPath == "" {
		return location
	}
	literal := strings.Replace(location, oldPath, path, 1)
	if literalPath, _ := GetDirectory(literal); literalPath == path {
		return literal
	}
	parsed, _ := url.Parse(location) // GetDirectory has parsed it.
	parsed.Path = path
	parsed.RawPath = ""
	return parsed.String()
}

// ContainsLocation reports whether inner is outer or lies below it. An Azure URL without an account may be in any.
func ContainsLocation(outer, inner string) bool {
	_, isInside := CutLocation(outer, inner)
	return isInside
}

// IsSameLocation reports whether a and b name one directory or prefix.
func IsSameLocation(a, b string) bool { return ContainsLocation(a, b) && ContainsLocation(b, a) }

// NormalizeLocation returns the same text for two locations that IsSameLocation equates. It omits an Azure account.
func NormalizeLocation(location string) string {
	if container, account, hasAccount := strings.Cut(getAuthority(location), "@"); hasAccount &&
		ParseScheme(location) == SchemeAzure {
		location = strings.Replace(location, container+"@"+account, container, 1)
	}
	location, _ = GetDirectory(location)
	return strings.TrimSuffix(location, "/")
}

// CutLocation is ContainsLocation that also returns the prefix of inner's keys in outer.
func CutLocation(outer, inner string) (prefix string, isInside bool) {
	outerContainer, outerAccount, _ := strings.Cut(getAuthority(outer), "@")
	innerContainer, innerAccount, _ := strings.Cut(getAuthority(inner), "@")
	lacksAccount := outerAccount == "" || innerAccount == ""
	if ParseScheme(outer) == SchemeAzure && outerContainer == innerContainer && lacksAccount {
		inner = ReplaceAuthority(inner, outer)
	}
	return cutText(outer, inner)
}

// ContainsSpelling is ContainsLocation that also requires both or neither of the URLs to name an Azure account.
func ContainsSpelling(outer, inner string) bool {
	_, isInside := cutText(outer, inner)
	return isInside
}

// getAuthority returns the bucket, or the container with any account, of a URL. It is empty for a directory path.
func getAuthority(location string) string {
	path, isURL := strings.CutPrefix(location, ParseScheme(location)+"://")
	if !isURL {
		return ""
	}
	authority, _, _ := strings.Cut(path, "/")
	return authority
}

// ReplaceAuthority returns the URL location with the bucket, or the container and account, of the URL other.
func ReplaceAuthority(location, other string) string {
	return strings.Replace(location, "://"+getAuthority(location), "://"+getAuthority(other), 1)
}

func cutText(outer, inner string) (prefix string, isInside bool) {
	outer, _ = GetDirectory(outer)
	inner, _ = GetDirectory(inner)
	return strings.CutPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}
