// Package storeurl interprets the location of a store, which is a directory path or a URL, without opening it.
package storeurl

import (
	"net/url"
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

// ParseScheme returns "" for a directory path. A scheme has the syntax of RFC 3986, and is followed by "://".
func ParseScheme(location string) string {
	for index, character := range location {
		switch {
		case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z':
		case index > 0 && ('0' <= character && character <= '9' || strings.ContainsRune("+.-", character)):
		case strings.HasPrefix(location[index:], "://"):
			return location[:index]
		default:
			return ""
		}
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
	if scheme == SchemeFile {
		if parsed, err := url.Parse(location); err == nil {
			return parsed.Path, true
		}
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
// The coordinator's event loop calls it for each pair of jobs, so it must be cheap. See journal/one-allocator.md.
func ContainsLocation(outer, inner string) bool {
	return ContainsSpelling(outer, alignAccount(outer, inner))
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
	inner, _ = GetDirectory(alignAccount(outer, inner))
	outer, _ = GetDirectory(outer)
	return strings.CutPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}

// ContainsSpelling is ContainsLocation that also requires both or neither of the URLs to name an Azure account.
func ContainsSpelling(outer, inner string) bool {
	outer, _ = GetDirectory(outer)
	inner, _ = GetDirectory(inner)
	suffix, hasPrefix := strings.CutPrefix(inner, strings.TrimSuffix(outer, "/"))
	return hasPrefix && (suffix == "" || suffix[0] == '/')
}

// alignAccount returns inner with the authority of outer, if both name one Azure container and either lacks an account.
func alignAccount(outer, inner string) string {
	if !strings.HasPrefix(outer, SchemeAzure+"://") {
		return inner
	}
	outerContainer, outerAccount, _ := strings.Cut(getAuthority(outer), "@")
	innerContainer, innerAccount, _ := strings.Cut(getAuthority(inner), "@")
	if outerContainer == innerContainer && (outerAccount == "" || innerAccount == "") {
		return ReplaceAuthority(inner, outer)
	}
	return inner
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
