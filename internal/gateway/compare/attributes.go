package compare

import (
	"maps"

	"github.com/hopcopy/hopcopy/internal/store"
)

// optionalAttributeNames holds the metadata that rclone adds to a copy, and the header that a source may not report.
var optionalAttributeNames = []string{store.ModTimeAttribute, "-md5chksum", store.CacheControlAttribute}

func selectOptionalAttributes(attributes store.Attributes) map[string][]byte {
	selected := map[string][]byte{}
	for _, name := range optionalAttributeNames {
		if value, isSet := attributes[name]; isSet {
			selected[name] = []byte(value)
		}
	}
	return selected
}

// hasEqualAttributes reports whether held has the attributes of an object of source, and otherwise only optional ones.
func hasEqualAttributes(held holding, source store.Store, attributes store.Attributes) bool {
	omitter, _ := source.(store.CacheControlOmitter)
	omitsCacheControl := omitter != nil && omitter.OmitsCacheControl()
	expected := store.Attributes{}
	for name, value := range held.OptionalAttributes {
		if name != store.CacheControlAttribute || omitsCacheControl {
			expected[name] = string(value)
		}
	}
	maps.Copy(expected, attributes)
	return held.AttributesHash == expected.ComputeHash()
}
