//go:build linux

package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	scanInterval  = 100 * time.Millisecond
	stagingPrefix = ".hopcopy/staging/"
)

// storeScanner reads a directory or a bucket.
type storeScanner interface {
	// scanChanges returns the objects that differ from the previous call's. It is not safe for concurrent use.
	scanChanges() map[string]object
	readObject(key string) ([]byte, error)
	listStagedKeys() []string
}

// scanner reports the changes of a directory tree. It reads a file again only if its inode or ctime has changed.
type scanner struct {
	root  string
	files map[string]scannedFile
}

type scannedFile struct {
	object
	changeTime syscall.Timespec
}

func (s *scanner) scanChanges() map[string]object {
	files, changes := map[string]scannedFile{}, map[string]object{}
	// An unreadable object counts as absent, which the checks report if it must exist.
	_ = fs.WalkDir(os.DirFS(s.root), ".", func(key string, entry fs.DirEntry, err error) error {
		if key == ".hopcopy" {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			if file, err := s.readFile(key); err == nil {
				files[key] = file
			}
		}
		return nil
	})
	for _, keys := range []map[string]scannedFile{files, s.files} {
		for key := range keys {
			if files[key].object != s.files[key].object {
				changes[key] = files[key].object
			}
		}
	}
	s.files = files
	return changes
}

func (s *scanner) readFile(key string) (scannedFile, error) {
	file, err := os.Open(filepath.Join(s.root, key))
	if err != nil {
		return scannedFile{}, err
	}
	defer file.Close()
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &stat); err != nil {
		return scannedFile{}, err
	}
	inode := strconv.FormatUint(stat.Ino, 10)
	if previous := s.files[key]; previous.WriteID == inode && previous.changeTime == stat.Ctim {
		return previous, nil
	}
	digest, err := hashContent(file)
	return scannedFile{object{Digest: digest, WriteID: inode}, stat.Ctim}, err
}

func hashContent(content io.Reader) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func (s *scanner) readObject(key string) ([]byte, error) {
	return os.ReadFile(filepath.Join(s.root, key))
}

func (s *scanner) listStagedKeys() []string {
	return slices.Collect(maps.Keys((&scanner{root: filepath.Join(s.root, stagingPrefix)}).scanChanges()))
}

// readMarker returns the job ID of a destination's completion marker, or an empty string if there is none.
func readMarker(s storeScanner) string {
	content, err := s.readObject(".hopcopy/complete.json")
	if err != nil {
		return ""
	}
	var marker struct {
		JobID string `json:"job_id"`
	}
	if json.Unmarshal(content, &marker) != nil {
		return "malformed: " + string(content)
	}
	return marker.JobID
}

// recordScans scans a destination until ctx ends, and once more after that.
func (r recorder) recordScans(ctx context.Context, region string, d *destination) {
	_, isBucket := d.storeScanner.(*bucketScanner)
	for isInitial, isLast := true, false; !isLast; isInitial = false {
		isLast = ctx.Err() != nil
		start := time.Now()
		result := scan{Region: region, IsInitial: isInitial, IsBucket: isBucket, MarkerBefore: readMarker(d)}
		result.Changes = d.scanChanges()
		result.MarkerAfter = readMarker(d)
		r.appendEvent(event{Start: start, Scan: &result})
		d.scanCount.Add(1)
		time.Sleep(scanInterval)
	}
}
