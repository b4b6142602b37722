//go:build linux

package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const scanInterval = 100 * time.Millisecond

// scanner reports the changes of a directory tree. It reads a file again only if its inode or ctime has changed.
type scanner struct {
	root  string
	files map[string]scannedFile
}

type scannedFile struct {
	object
	changeTime syscall.Timespec
}

// scanChanges returns the objects that differ from the previous call's.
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
	if previous := s.files[key]; previous.Inode == stat.Ino && previous.changeTime == stat.Ctim {
		return previous, nil
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return scannedFile{object{Digest: hex.EncodeToString(hash.Sum(nil)), Inode: stat.Ino}, stat.Ctim}, err
}

// readMarker returns the job ID of a destination's completion marker, or an empty string if there is none.
func readMarker(root string) string {
	content, err := os.ReadFile(filepath.Join(root, ".hopcopy", "complete.json"))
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
func (r recorder) recordScans(ctx context.Context, region, root string) {
	s := scanner{root: root}
	for isLast := false; !isLast; time.Sleep(scanInterval) {
		isLast = ctx.Err() != nil
		start := time.Now()
		result := scan{Region: region, IsInitial: s.files == nil, MarkerBefore: readMarker(root)}
		result.Changes = s.scanChanges()
		result.MarkerAfter = readMarker(root)
		r.appendEvent(event{Start: start, Scan: &result})
	}
}
