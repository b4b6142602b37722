package receipt

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// attributeStore gives every object the same attributes.
type attributeStore struct {
	store.Store
	attributes store.Attributes
}

func (s attributeStore) ReadRange(context.Context, store.Object, units.Bytes, []byte) (store.Attributes, error) {
	return s.attributes, nil
}

func TestEditOfAttributesIsFoundByItsVersionOrItsTime(t *testing.T) {
	t.Parallel()
	const receiptSeconds = 1000
	labeled, uploaded := store.Attributes{"-qc": "passed"}, store.Attributes{"t": "text/html", "-mtime": "5"}
	for name, test := range map[string]struct {
		hash       uint64
		version    store.Version
		seconds    int64
		attributes store.Attributes
		isEdited   bool
	}{
		"later time":                    {uploaded.ComputeHash(), "v1", 1001, labeled, true},
		"other version":                 {uploaded.ComputeHash(), "v2", 1000, labeled, true},
		"later time, equal attributes":  {labeled.ComputeHash(), "v1", 1001, labeled, false},
		"no hash, later time":           {0, "v1", 1001, labeled, true},
		"no hash, other content type":   {0, "v1", 1001, store.Attributes{"t": "image/png"}, true},
		"no hash, attributes of a file": {0, "v2", 1001, uploaded, false},
		"no hash, not modified":         {0, "v1", 1000, labeled, false},
		// docs/guarantees.md assumes that this does not occur.
		"same version and time": {uploaded.ComputeHash(), "v1", 1000, labeled, false},
	} {
		stored := Receipt{Key: "a.html", DestinationVersion: "v1", UnixSeconds: receiptSeconds, AttributesHash: test.hash}
		object := store.Object{Key: stored.Key, Version: test.version, ModTime: time.Unix(test.seconds, 0)}
		isEdited, err := stored.HasEditedAttributes(t.Context(), attributeStore{attributes: test.attributes}, object)
		require.NoError(t, err)
		require.Equal(t, test.isEdited, isEdited, name)
	}
}
