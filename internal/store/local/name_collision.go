package local

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxCachedNameCount bounds the cache of a nameCollisionChecker to about 10 MiB.
	maxCachedNameCount = 400_000
	scanBatchCount     = 1024

	probeName           = "A\u00e9"
	lowerCaseProbeName  = "a\u00e9"
	decomposedProbeName = "Ae\u0301"
)

var (
	errNameCollision error = store.NameTakenError(
		"the destination ignores case or Unicode normalization, and has another spelling of the name")
	errNotDecomposed = errors.New("the destination would convert the key to Unicode normalization form D")
)

// A nameCollisionChecker keeps distinct keys from resolving to one file on a file system that folds case or Unicode
// normalization. Files and directories are created exclusively, so the first spelling wins on all gateways, and
// only a name that already exists needs a check. On any other file system, a check makes no system call.
type nameCollisionChecker struct {
	foldsNames, decomposesNames atomic.Bool
	// scanDirectory calls visit with each stored name. Tests replace it.
	scanDirectory func(directoryFD int, visit func(name string)) error

	mutex sync.Mutex
	seed  maphash.Seed
	// storedNames holds hashes of directoryEntry values. They stay valid because a job removes no data name.
	storedNames map[uint64]struct{}
}

type directoryEntry struct {
	directoryInode uint64
	name           string
}

func newNameCollisionChecker() *nameCollisionChecker {
	return &nameCollisionChecker{
		scanDirectory: scanDirectory, seed: maphash.MakeSeed(), storedNames: map[uint64]struct{}{},
	}
}

// probeFileSystem detects folding with a temporary directory at probe.
func (c *nameCollisionChecker) probeFileSystem(probe confinedPath) error {
	if err := ignoreExisting(unix.Mkdirat(probe.parentFD, probe.name, directoryMode)); err != nil {
		return err
	}
	defer func() { _ = probe.removeTree() }() // FinishJob removes what remains.
	fd, err := probe.openDescriptor(directoryFlags, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if err := (confinedPath{fd, probeName}).writeFile(nil, stagingMode); err != nil {
		return err
	}
	for _, name := range []string{lowerCaseProbeName, decomposedProbeName} {
		if err := (confinedPath{fd, name}).readStatus(&unix.Stat_t{}); err == nil {
			c.foldsNames.Store(true)
		} else if !isMissing(err) {
			return err
		}
	}
	var names []string
	err = scanDirectory(fd, func(name string) { names = append(names, name) })
	if slices.Contains(names, decomposedProbeName) {
		c.decomposesNames.Store(true)
	}
	return err
}

// probeKey detects folding without a write, from the other spellings of a key that exists below root.
// A false positive only costs scans.
func (c *nameCollisionChecker) probeKey(root, key string) {
	for _, variant := range []string{
		strings.ToUpper(key), strings.ToLower(key), norm.NFC.String(key), norm.NFD.String(key),
	} {
		if variant != key && unix.Lstat(root+"/"+variant, &unix.Stat_t{}) == nil {
			c.foldsNames.Store(true)
		}
	}
}

// checkPreserved returns an error if the file system would store key with another spelling, as HFS+ does.
func (c *nameCollisionChecker) checkPreserved(key string) error {
	if c.decomposesNames.Load() && !norm.NFD.IsNormalString(key) {
		return errNotDecomposed
	}
	return nil
}

// checkExisting returns errNameCollision if name, which resolves in directoryFD, is stored with another spelling.
func (c *nameCollisionChecker) checkExisting(directoryFD int, name string) error {
	return c.checkName(directoryFD, name, c.scanDirectory)
}

// recordCreated saves the scan for a name that the caller has created exclusively.
func (c *nameCollisionChecker) recordCreated(directoryFD int, name string) error {
	return c.checkName(directoryFD, name, func(_ int, visit func(string)) error {
		visit(name)
		return nil
	})
}

// checkName looks for name in the cache, and then among the names that scan visits, all of which it caches.
func (c *nameCollisionChecker) checkName(directoryFD int, name string, scan func(int, func(string)) error) error {
	if !c.foldsNames.Load() {
		return nil
	}
	var directory unix.Stat_t
	if err := unix.Fstat(directoryFD, &directory); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isStored := c.storedNames[maphash.Comparable(c.seed, directoryEntry{directory.Ino, name})]
	if isStored {
		return nil
	}
	err := scan(directoryFD, func(storedName string) {
		if len(c.storedNames) == maxCachedNameCount {
			clear(c.storedNames)
		}
		c.storedNames[maphash.Comparable(c.seed, directoryEntry{directory.Ino, storedName})] = struct{}{}
		isStored = isStored || storedName == name
	})
	if err == nil && !isStored {
		return fmt.Errorf("%w %q", errNameCollision, name)
	}
	return err
}

func scanDirectory(directoryFD int, visit func(name string)) error {
	fd, err := unix.Openat(directoryFD, ".", directoryFlags, 0)
	if err != nil {
		return err
	}
	directory := os.NewFile(uintptr(fd), ".")
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(scanBatchCount)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, name := range names {
			visit(name)
		}
	}
}
