package bucket

import (
	"maps"
	"math/big"
	"net/http"
	"strings"
	"time"
	"unicode"

	"golang.org/x/net/http/httpguts"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The names in store.Attributes. They are short because they cross every link with every object.
const (
	ContentType         = store.ContentTypeAttribute
	ContentEncoding     = "e"
	ContentLanguage     = "l"
	ContentDisposition  = store.DispositionAttribute
	CacheControl        = store.CacheControlAttribute
	userMetadataPrefix  = store.UserMetadataPrefix
	provenanceAttribute = userMetadataPrefix + ProvenanceName
	// addedTimeAttribute marks a store.ModTimeAttribute that stands for a store.UploadTimeAttribute.
	addedTimeAttribute = userMetadataPrefix + "hopcopymtime"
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
	return HideAddedAttributes(attributes)
}

// HideAddedAttributes modifies the attributes of a copy so that they have the hash of its source's, and returns them.
func HideAddedAttributes(attributes store.Attributes) store.Attributes {
	if modTime, isSet := attributes[store.ModTimeAttribute]; isSet && attributes[addedTimeAttribute] != "" {
		attributes[store.UploadTimeAttribute] = modTime
		delete(attributes, store.ModTimeAttribute)
	}
	delete(attributes, addedTimeAttribute)
	delete(attributes, provenanceAttribute)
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

// Conventions describes how a provider's usual tools store attributes.
type Conventions struct {
	// MaxObjectBytes, unless it is zero, is the lower of the provider's limit and that of hopcopy's parts.
	MaxObjectBytes units.Bytes
	// RejectsEmptyParts means that an empty object cannot be published by an upload.
	RejectsEmptyParts bool
	// SetsAttributesAtCompletion means that an upload gets its attributes when its checksum is known.
	SetsAttributesAtCompletion bool
	// HoldsPartsInObject means that a write or a deletion of an object discards the parts of all its uploads.
	HoldsPartsInObject bool
	// InfersClass means that only the description of an object shows the bucket's default storage class.
	InfersClass bool
	// HasNumericModTime selects decimal seconds instead of RFC 3339.
	HasNumericModTime bool
	// HasHeaderMetadata means that attributes are sent as signed HTTP headers, which must be ASCII.
	HasHeaderMetadata bool
	// HasContentTags means that equal content, in an equal number of parts, gets an equal ETag.
	HasContentTags bool
	// HasBareMarkers means that an empty object whose name does not end in "/" may stand for a directory.
	HasBareMarkers bool
}

func (c Conventions) formatModTime(modTime time.Time) string {
	if !c.HasNumericModTime {
		return modTime.UTC().Format(time.RFC3339Nano)
	}
	seconds := new(big.Rat).Add(big.NewRat(modTime.Unix(), 1), big.NewRat(int64(modTime.Nanosecond()), int64(time.Second)))
	return strings.TrimSuffix(strings.TrimRight(seconds.FloatString(9), "0"), ".")
}

// convertAttributes returns the attributes of the copy of source. A file gets a content type. The provenance, unless it
// is empty, and the modification time are added as far as they fit.
func (r *root) convertAttributes(source store.Object, attributes store.Attributes, provenance string) store.Attributes {
	converted := store.Attributes{}
	maps.Copy(converted, attributes)
	delete(converted, store.UploadTimeAttribute)
	if source.Mode != 0 && source.Kind == store.KindFile && len(attributes) == 0 {
		if mediaType := store.GuessContentType(source.Key); mediaType != "" {
			converted[ContentType] = mediaType
		}
	}
	modTime, hasModTime := attributes.ParseModTime()
	text := attributes[store.ModTimeAttribute]
	if hasModTime && (text == "" || strings.Contains(text, "T") == r.conventions.HasNumericModTime) {
		converted[store.ModTimeAttribute] = r.conventions.formatModTime(modTime)
	}
	totalBytes := 0
	for name, value := range converted {
		// Amazon S3 fails the signature of a header outside ASCII, which a compatible server stores as it is.
		// MinIO fails that of any whitespace but a space.
		isStorable := r.isCompatible && name == ContentDisposition && httpguts.ValidHeaderFieldValue(value) &&
			!strings.ContainsFunc(value, func(character rune) bool { return character != ' ' && unicode.IsSpace(character) })
		if r.conventions.HasHeaderMetadata && !isStorable {
			converted[name] = store.EncodeHeaderValue(name, value)
		}
		totalBytes += len(name) + len(converted[name])
	}
	addAttributes := func(added store.Attributes) {
		size := 0
		for name, value := range added {
			size += len(name) + len(value)
		}
		if totalBytes+size <= store.MaxAttributeBytes {
			maps.Copy(converted, added)
			totalBytes += size
		}
	}
	if _, hasProvenance := r.client.(ProvenanceReader); hasProvenance && provenance != "" {
		addAttributes(store.Attributes{provenanceAttribute: provenance})
	}
	attributes.RestoreModTime(&source)
	_, isSet := converted[store.ModTimeAttribute]
	if !isSet && source.Kind == store.KindFile && !source.ModTime.IsZero() {
		added := store.Attributes{store.ModTimeAttribute: r.conventions.formatModTime(source.ModTime)}
		if source.Mode == 0 {
			added[addedTimeAttribute] = "upload"
		}
		addAttributes(added)
	}
	return converted
}
