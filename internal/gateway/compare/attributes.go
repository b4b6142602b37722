package compare

import (
	"context"
	"maps"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// optionalAttributeNames holds the metadata that rclone adds to a copy, and the header that a source may not report.
var optionalAttributeNames = []string{store.ModTimeAttribute, store.MD5Attribute, store.CacheControlAttribute}

// hashAttributes describes the attributes of a copy, unless it or its source is a file, which has none.
func (i *inspection) hashAttributes(ctx context.Context) error {
	_, hasProvider := i.destination.(store.ProviderChecker)
	// Some servers do not keep the attributes of a directory marker, so a difference is no sign of another writer.
	isUnrecordedMarker := i.stored.Key == "" && strings.HasSuffix(i.entry.Key, "/")
	if i.result.HasSourceVersion || i.copy == decision.CopyConsumed {
		i.result.AttributesHash = i.stored.AttributesHash
		return nil
	} else if !hasProvider || i.entry.Mode != 0 || isUnrecordedMarker {
		return nil
	}
	attributes, err := i.destination.ReadRange(ctx, i.object, 0, nil)
	i.result.AttributesHash = attributes.ComputeHash()
	i.result.OptionalAttributes = map[string][]byte{}
	for _, name := range optionalAttributeNames {
		if value, isSet := attributes[name]; isSet && i.stored.Key == "" {
			i.result.OptionalAttributes[name] = []byte(value)
		}
	}
	return err
}

// hasEqualAttributes reports whether inspected has the attributes of an object of source, and otherwise only optional ones.
func hasEqualAttributes(inspected *wire.InspectedObject, source store.Store, attributes store.Attributes) bool {
	omitter, _ := source.(store.CacheControlOmitter)
	omitsCacheControl := omitter != nil && omitter.OmitsCacheControl()
	expected := store.Attributes{}
	for name, value := range inspected.OptionalAttributes {
		if name != store.CacheControlAttribute || omitsCacheControl {
			expected[name] = string(value)
		}
	}
	maps.Copy(expected, attributes)
	return inspected.AttributesHash == expected.ComputeHash()
}
