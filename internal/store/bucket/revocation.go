package bucket

// A fence revokes a request by giving its object a new version. The job's other writers still expect the earlier one,
// so the fence records the change. Below staging/JOB/revocations/:
//
//	HASH.started  empty; precedes the change of the key and version that HASH identifies
//	HASH          the new version

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	revocationsDirectory = "revocations"
	startedSuffix        = ".started"
	// revocationPollCount and revocationPollInterval bound the wait for a fence that has changed a version, but has not
	// recorded the new one yet.
	revocationPollCount    = 20
	revocationPollInterval = 250 * time.Millisecond
	// maxRevocationCount bounds the consecutive changes of one object. S3 ETags can form a cycle.
	maxRevocationCount = 16
)

// A revocationLog holds the versions that one job has changed without changing the content.
type revocationLog struct {
	metadata *metadataFiles
	jobID    string
}

func (l revocationLog) formatName(key string, version store.Version) string {
	digest := checksum.HashObject(fmt.Appendf(nil, "%x %x", key, version))
	return joinName(stagingDirectory, l.jobID, revocationsDirectory, fmt.Sprintf("%x", digest[:16]))
}

// changeVersion is Client.ChangeVersion with a record.
func (l revocationLog) changeVersion(ctx context.Context, object store.Object) (store.Version, error) {
	name := l.formatName(l.metadata.root.convertObject(object).Key, object.Version)
	if err := l.metadata.WriteMetadata(ctx, name+startedSuffix, nil); err != nil {
		return "", err
	}
	version, err := l.metadata.root.client.ChangeVersion(ctx, object)
	if err != nil {
		return "", err
	}
	return version, l.metadata.WriteMetadata(ctx, name, []byte(version))
}

// matchesVersion reports whether actual is expected, or results from it by fences alone. expected may be empty.
func (l revocationLog) matchesVersion(ctx context.Context, key string, expected, actual store.Version,
) (isMatch bool, err error) {
	for count := 0; expected != actual && expected != "" && count < maxRevocationCount; count++ {
		if expected, err = l.readNextVersion(ctx, key, expected); err != nil {
			return false, err
		}
	}
	return expected == actual, nil
}

// readNextVersion returns "" unless a fence is known to have changed version.
func (l revocationLog) readNextVersion(ctx context.Context, key string, version store.Version) (store.Version, error) {
	name := l.formatName(key, version)
	if _, err := l.metadata.ReadMetadata(ctx, name+startedSuffix); err != nil {
		return "", ignoreNotFound(err)
	}
	for range revocationPollCount {
		if content, err := l.metadata.ReadMetadata(ctx, name); !errors.Is(err, store.ErrNotFound) {
			return store.Version(content), err
		}
		if err := concurrent.Sleep(ctx, revocationPollInterval); err != nil {
			return "", err
		}
	}
	return "", nil
}
