package azure

import (
	"encoding/hex"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"unicode"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"golang.org/x/net/http/httpguts"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	metadataHeaderPrefix = "x-ms-meta-"
	// escapedNamePrefix precedes the hexadecimal form of a metadata name that is not an identifier, as Azure requires.
	escapedNamePrefix = "hopcopy_"
)

var identifierPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

func (c *client) ValidateName(name string) error {
	if strings.Contains(name, `\`) || strings.ContainsFunc(name, unicode.IsControl) || strings.Contains(name+"/", "./") {
		return errors.New("a blob name cannot have a backslash, a control character or a component that ends in a dot")
	}
	return nil
}

func findMetadata(metadata map[string]*string, name string) string {
	for otherName, value := range metadata {
		if strings.EqualFold(otherName, name) {
			return bucket.Dereference(value)
		}
	}
	return ""
}

const directoryMarkerName = "hdi_isfolder"

// isDirectoryMarker recognizes the blobs that AzCopy, BlobFuse and Hadoop create for directories.
func isDirectoryMarker(metadata map[string]*string) bool {
	return strings.EqualFold(findMetadata(metadata, directoryMarkerName), "true")
}

func encodeMetadata(attributes store.Attributes) map[string]*string {
	metadata := map[string]*string{}
	for name, value := range bucket.ExtractUserMetadata(attributes) {
		if !identifierPattern.MatchString(name) || strings.HasPrefix(name, escapedNamePrefix) {
			name = escapedNamePrefix + hex.EncodeToString([]byte(name))
		}
		metadata[name] = &value
	}
	return metadata
}

func decodeAttributes(header http.Header) store.Attributes {
	decoded := make(http.Header, len(header))
	for name, values := range header {
		if suffix, isEscaped := strings.CutPrefix(strings.ToLower(name), metadataHeaderPrefix+escapedNamePrefix); isEscaped {
			if original, err := hex.DecodeString(suffix); err == nil && httpguts.ValidHeaderFieldName(string(original)) {
				name = metadataHeaderPrefix + string(original)
			}
		}
		decoded[name] = values
	}
	return bucket.ParseAttributes(decoded, metadataHeaderPrefix)
}

func encodeHeaders(target bucket.Target) *blob.HTTPHeaders {
	return &blob.HTTPHeaders{
		BlobContentType:        target.LookupAttribute(bucket.ContentType),
		BlobContentEncoding:    target.LookupAttribute(bucket.ContentEncoding),
		BlobContentLanguage:    target.LookupAttribute(bucket.ContentLanguage),
		BlobCacheControl:       target.LookupAttribute(bucket.CacheControl),
		BlobContentDisposition: target.LookupAttribute(bucket.ContentDisposition),
	}
}
