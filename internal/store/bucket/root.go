package bucket

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/store"
)

const maxNameLength = 1024

// A root is the part of a bucket below one prefix. It converts between a store's keys and the bucket's names.
type root struct {
	sortedLister
	client    Client
	requester *Requester
	// prefix is empty or ends in "/".
	prefix string
	// location distinguishes this root from those of other providers, servers, buckets and prefixes.
	location string
	// locationTag is the start of its hash.
	locationTag string
	conventions Conventions
	// isCompatible marks an S3-compatible server other than Amazon's.
	isCompatible bool
	// maxFenceCheckAge is how long a writer relies on one read of its fence.
	maxFenceCheckAge time.Duration
	// creationGracePeriod is how long writer.recordGroup outlives its context.
	creationGracePeriod time.Duration
	// outcomeTimeout bounds writer.awaitOutcome.
	outcomeTimeout time.Duration
	clockLag       clockLag
	// restoringJobID is as in store.Options.
	restoringJobID string
	// warn may be nil.
	warn func(message string)
}

func (r *root) addWarning(message string) {
	if r.warn != nil {
		r.warn(message)
	}
}

// convertObject makes the key relative to the store, and recognizes a directory marker.
func (r *root) convertObject(object store.Object) store.Object {
	object.Key = strings.TrimPrefix(object.Key, r.prefix)
	object.ModTime = object.ModTime.UTC()
	if object.Size == 0 && strings.HasSuffix(object.Key, "/") {
		object.Kind = store.KindDirectory
	}
	return object
}

// isDataKey is false for hopcopy's own files, and for the directory marker of the root.
func isDataKey(key string) bool {
	first, _, _ := strings.Cut(key, "/")
	return key != "" && first != store.MetadataDirectory
}

func (r *root) getMetadataPrefix() string { return r.prefix + store.MetadataDirectory + "/" }

// CheckObject returns a *store.ObjectError if the bucket cannot hold source under its key.
func (r *root) CheckObject(source store.Object) error {
	name := r.prefix + source.Key
	cause := r.client.ValidateName(name)
	switch enclosed := "/" + name + "/"; {
	case source.Kind == store.KindSymlink:
		cause = errors.New("a bucket cannot hold a symbolic link")
	case !isDataKey(source.Key):
		cause = errors.New("the key is empty or reserved")
	case !utf8.ValidString(name):
		cause = errors.New("a bucket requires keys in valid UTF-8")
	case utf8.RuneCountInString(name) > maxNameLength:
		cause = fmt.Errorf("the key and the prefix exceed a bucket's limit of %d characters", maxNameLength)
	case strings.Contains(enclosed, "/../") || strings.Contains(enclosed, "/./"):
		cause = errors.New(`a server may resolve a "." or ".." component to another key`)
	case r.conventions.MaxObjectBytes > 0 && source.Size > r.conventions.MaxObjectBytes:
		cause = fmt.Errorf("the object has %v, but hopcopy can write at most %v to this kind of bucket",
			source.Size, r.conventions.MaxObjectBytes)
	case cause == nil:
		return nil
	}
	return &store.ObjectError{Key: source.Key, Err: cause}
}

// mayDropAttributes is true for a directory marker on a server that may keep objects in a file system.
func (r *root) mayDropAttributes(source store.Object) bool {
	return source.Kind == store.KindDirectory && r.isCompatible
}

func (r *root) buildObjectTarget(jobID string, object *store.WholeObject) Target {
	provenance := r.formatProvenance(object.Source)
	if provenance != "" {
		provenance += r.formatJobSuffix(jobID, object.Source.Key, object.Checksum,
			r.hashAttributes(object.Source, object.Attributes))
	}
	return r.buildTarget(object.Source.Key, r.convertAttributes(object.Source, object.Attributes, provenance))
}

func (r *root) buildTarget(key string, attributes store.Attributes) Target {
	isMetadata := strings.HasPrefix(key, store.MetadataDirectory+"/")
	return Target{Name: r.prefix + key, Attributes: attributes, IsData: !isMetadata, IsPrivate: isMetadata}
}
