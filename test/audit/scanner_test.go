//go:build linux

package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"
)

const (
	scanInterval  = 100 * time.Millisecond
	stagingPrefix = ".hopcopy/staging/"
	markerKey     = ".hopcopy/complete.json"
)

// storeScanner reads a directory or a bucket.
type storeScanner interface {
	// scanObjects returns everything outside .hopcopy/ by key. It is not safe for concurrent use.
	scanObjects() (map[string]object, error)
	// readObject returns fs.ErrNotExist only if key is absent.
	readObject(key string) ([]byte, error)
	listStagedKeys() ([]string, error)
}

type completionMarker struct {
	JobID          string `json:"job_id"`
	Objects, Bytes int64
	Partial        bool
}

func isDirectoryKey(key string) bool { return strings.HasSuffix(key, "/") }

// listParentKeys returns the keys of the directories above key.
func listParentKeys(key string) (parents []string) {
	for index := range len(key) - 1 {
		if key[index] == '/' {
			parents = append(parents, key[:index+1])
		}
	}
	return parents
}

// findChanges returns the entries of current that differ from previous, and the zero value for each removed key.
func findChanges[Value comparable](previous, current map[string]Value) map[string]Value {
	changes := map[string]Value{}
	for _, entries := range []map[string]Value{previous, current} {
		for key := range entries {
			if current[key] != previous[key] {
				changes[key] = current[key]
			}
		}
	}
	return changes
}

func hashContent(content io.Reader) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// readMarkerJobID returns the job ID of a destination's completion marker, or an empty string if there is none.
func readMarkerJobID(s storeScanner) (string, error) {
	content, err := s.readObject(markerKey)
	if err != nil {
		return "", ignoreNotExist(err)
	}
	var marker completionMarker
	if json.Unmarshal(content, &marker) != nil {
		return "malformed: " + string(content), nil
	}
	return marker.JobID, nil
}

// recordScans scans a destination until ctx ends, and once more after that.
func (r recorder) recordScans(ctx context.Context, region string, d *destination) {
	for isLast := false; !isLast; time.Sleep(scanInterval) {
		isLast = ctx.Err() != nil
		r.recordScan(region, d)
	}
}

// recordScan records the changes since the last successful scan, or the error that prevented this one.
func (r recorder) recordScan(region string, d *destination) {
	start := time.Now()
	markerBefore, beforeErr := readMarkerJobID(d)
	objects, scanErr := d.scanObjects()
	markerAfter, afterErr := readMarkerJobID(d)
	if err := errors.Join(beforeErr, scanErr, afterErr); err != nil {
		r.appendEvent(event{Start: start, ScanError: region + ": " + err.Error()})
		return
	}
	r.appendEvent(event{Start: start, Scan: &scan{
		Region: region, IsInitial: d.scanCount.Load() == 0, IsBucket: isBucketURL(d.location),
		Changes: findChanges(d.recordedObjects, objects), MarkerBefore: markerBefore, MarkerAfter: markerAfter,
	}})
	d.recordedObjects = objects
	d.scanCount.Add(1)
}
