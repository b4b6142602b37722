// Package backend opens a store by its URL, and is the only layer that retries transient store errors.
package backend

import (
	"context"
	"fmt"
	"net/url"
	"regexp"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

var schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*)://`)

// parseScheme returns "" for a directory path.
func parseScheme(location string) string {
	if match := schemePattern.FindStringSubmatch(location); match != nil {
		return match[1]
	}
	return ""
}

// IsBucket reports whether location is in an object storage service, whose multipart limits determine the part size.
func IsBucket(location string) bool {
	scheme := parseScheme(location)
	return scheme != "" && scheme != "file" && scheme != "synthetic"
}

// Open returns the store at location, which is a directory path or a URL. It writes nothing.
func Open(_ context.Context, location string, options store.Options) (store.Store, error) {
	var (
		opened store.Store
		err    error
	)
	switch scheme := parseScheme(location); scheme {
	case "":
		opened, err = local.Open(location, local.SyncHedged)
	case "file":
		opened, err = openFileURL(location)
	case "synthetic":
		opened, err = synthetic.Open(location)
	default:
		err = fmt.Errorf("unsupported URL scheme %q: expected a directory path, file:// or synthetic://", scheme)
	}
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", location, err)
	}
	return WrapStore(opened, options.Admit), nil
}

// openFileURL opens file:///PATH or file:///PATH?sync=MODE.
func openFileURL(location string) (store.Store, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, err
	}
	syncMode, err := local.ParseSyncMode(query.Get("sync"))
	if err != nil {
		return nil, err
	}
	if query.Del("sync"); parsed.Host != "" || parsed.Fragment != "" || len(query) > 0 {
		return nil, fmt.Errorf("unexpected host %q, fragment %q or parameters %q: expected file:///PATH[?sync=MODE]",
			parsed.Host, parsed.Fragment, query.Encode())
	}
	return local.Open(parsed.Path, syncMode)
}
