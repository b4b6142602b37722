package bucket

import (
	"net/http"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

// The names in store.Attributes. They are short because they cross every link with every object.
const (
	ContentType        = "t"
	ContentEncoding    = "e"
	ContentLanguage    = "l"
	ContentDisposition = "d"
	CacheControl       = "c"
	userMetadataPrefix = "-"
)

var attributeByHeader = map[string]string{
	"content-type": ContentType, "content-encoding": ContentEncoding, "content-language": ContentLanguage,
	"content-disposition": ContentDisposition, "cache-control": CacheControl,
}

// ParseAttributes extracts the attributes from a response. metadataPrefix, in lower case, marks user metadata.
func ParseAttributes(header http.Header, metadataPrefix string) store.Attributes {
	attributes := store.Attributes{}
	for name, values := range header {
		name = strings.ToLower(name)
		if suffix, isUserMetadata := strings.CutPrefix(name, metadataPrefix); isUserMetadata {
			attributes[userMetadataPrefix+suffix] = strings.Join(values, ",")
		} else if attribute, isPreserved := attributeByHeader[name]; isPreserved {
			attributes[attribute] = strings.Join(values, ",")
		}
	}
	return attributes
}

// ExtractUserMetadata returns the user metadata among attributes.
func ExtractUserMetadata(attributes store.Attributes) map[string]string {
	metadata := map[string]string{}
	for name, value := range attributes {
		if suffix, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); isUserMetadata {
			metadata[suffix] = value
		}
	}
	return metadata
}

// LookupAttribute returns nil if the target does not have the attribute.
func (t Target) LookupAttribute(name string) *string { return OmitEmpty(t.Attributes[name]) }
