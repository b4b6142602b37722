package bucket

import (
	"context"
	"errors"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

// HidesKeys implements store.KeyHider. MinIO keeps an object "D" and the keys below "D/" in one directory, which its
// listing takes for only that object.
func (l *objectLister) HidesKeys() bool {
	transport, isWatched := l.root.requester.HTTPClient.Transport.(watchedTransport)
	return isWatched && transport.isMinIO.Load()
}

// IsHiddenPrefix implements store.KeyHider.
func (l *objectLister) IsHiddenPrefix(ctx context.Context, prefix string) (bool, error) {
	name := strings.TrimSuffix(l.root.prefix+prefix, "/")
	if name == "" {
		return false, nil
	}
	_, err := l.root.client.StatObject(ctx, name)
	// The credentials may cover only the names below the root.
	if store.IsObjectError(err) || prefix == "" && errors.Is(err, ErrDenied) {
		return false, nil
	}
	return err == nil || errors.Is(err, ErrDeleteMarker), ignoreNotFound(err)
}
