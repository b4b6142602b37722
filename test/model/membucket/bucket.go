// Package membucket serves buckets from memory, below the real bucket back end.
package membucket

import (
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// An Object is immutable.
type Object struct {
	Content    []byte
	Attributes store.Attributes
	// Generation is unique to each write. Archiving and corruption keep it.
	Generation int64
	ModTime    time.Time
	IsArchived bool
	// PartCount is 0 for a plain write.
	PartCount int
	tag       string
	crc       uint32
}

// A Change is the replacement of Old by New. Either may be nil.
type Change struct {
	Bucket   *Bucket
	Name     string
	Old, New *Object
	// Request is nil for another program's change.
	Request *Request
}

// A Service holds the buckets of one test.
type Service struct {
	// Intercept passes each request to the server by calling apply, or injects a fault.
	Intercept Interceptor
	// Observe is called for each change, while the service is locked.
	Observe func(Change)
	// ObserveRestore is called for each billed retrieval, while the service is locked.
	ObserveRestore func(request *Request, isBulk bool, feeUSD float64)

	mutex          sync.Mutex
	bucketsByName  map[string]*Bucket
	lastGeneration int64
	// readyTimesByGeneration holds the end of each restore.
	readyTimesByGeneration map[int64]time.Time
}

// A Bucket has the versions of S3 if HasContentTags is set, and otherwise those of Cloud Storage.
type Bucket struct {
	Name           string
	Region         string
	HasContentTags bool
	service        *Service
	objects        map[string]*Object
	uploads        map[string]*upload
	// sortedNames holds the keys of objects, or is nil before the first listing.
	sortedNames []string
}

// AddBucket must precede all requests.
func (s *Service) AddBucket(name, region string, hasContentTags bool) {
	if s.bucketsByName == nil {
		s.bucketsByName, s.readyTimesByGeneration = map[string]*Bucket{}, map[int64]time.Time{}
	}
	s.bucketsByName[name] = &Bucket{
		Name: name, Region: region, HasContentTags: hasContentTags, service: s,
		objects: map[string]*Object{}, uploads: map[string]*upload{},
	}
}

// RunLocked calls run while no request is applied.
func (s *Service) RunLocked(run func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run()
}

// GetBucket returns nil for an unknown name. The methods of a Bucket require RunLocked.
func (s *Service) GetBucket(name string) *Bucket { return s.bucketsByName[name] }

// GetObject returns nil if name is absent.
func (b *Bucket) GetObject(name string) *Object { return b.objects[name] }

// ListNames returns the names with prefix, in byte order.
func (b *Bucket) ListNames(prefix string) []string {
	return b.listNamesAfter(prefix, "", len(b.objects))
}

// listNamesAfter returns the first maxCount names with prefix that follow startAfter.
func (b *Bucket) listNamesAfter(prefix, startAfter string, maxCount int) (names []string) {
	if b.sortedNames == nil {
		b.sortedNames = slices.Sorted(maps.Keys(b.objects))
	}
	start, _ := slices.BinarySearch(b.sortedNames, max(prefix, startAfter+"\x00"))
	for _, name := range b.sortedNames[start:] {
		if len(names) == maxCount || !strings.HasPrefix(name, prefix) {
			break
		}
		names = append(names, name)
	}
	return names
}

// PutObject writes as another program.
func (b *Bucket) PutObject(name string, content []byte, attributes store.Attributes) {
	b.setObject(nil, name, b.newObject(content, attributes, 0))
}

// DeleteObject deletes as another program.
func (b *Bucket) DeleteObject(name string) { b.setObject(nil, name, nil) }

// ArchiveObject makes an existing object unreadable, as a lifecycle rule does.
func (b *Bucket) ArchiveObject(name string) {
	archived := *b.objects[name]
	archived.IsArchived = true
	b.setObject(nil, name, &archived)
}

// CorruptObject changes the content of an existing object, but neither its version nor its checksum.
func (b *Bucket) CorruptObject(name string) {
	corrupt := *b.objects[name]
	corrupt.Content = slices.Clone(corrupt.Content)
	corrupt.Content[0] ^= 1
	b.setObject(nil, name, &corrupt)
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// newObject takes a partCount of 0 for a plain write.
func (b *Bucket) newObject(content []byte, attributes store.Attributes, partCount int) *Object {
	b.service.lastGeneration++
	object := &Object{
		Content:    content,
		Attributes: store.Attributes{},
		Generation: b.service.lastGeneration,
		ModTime:    time.Now(),
		PartCount:  partCount,
		tag:        strconv.FormatInt(b.service.lastGeneration, 10),
		crc:        crc32.Checksum(content, castagnoliTable),
	}
	maps.Copy(object.Attributes, attributes)
	if b.HasContentTags {
		object.ModTime = object.ModTime.Truncate(time.Second)
		object.tag = fmt.Sprintf("%016x", xxhash.Sum64(content))
		if partCount > 0 {
			object.tag += fmt.Sprint("-", partCount)
		}
	}
	return object
}

func (b *Bucket) setObject(request *Request, name string, object *Object) {
	old := b.objects[name]
	if index, exists := slices.BinarySearch(b.sortedNames, name); b.sortedNames != nil && exists != (object != nil) {
		if exists {
			b.sortedNames = slices.Delete(b.sortedNames, index, index+1)
		} else {
			b.sortedNames = slices.Insert(b.sortedNames, index, name)
		}
	}
	if object != nil {
		b.objects[name] = object
	} else {
		delete(b.objects, name)
	}
	if old != object {
		b.service.Observe(Change{Bucket: b, Name: name, Old: old, New: object, Request: request})
	}
}

func (b *Bucket) describeObject(name string, object *Object) bucket.Description {
	described := bucket.DescribeObject(name, new(int64(len(object.Content))), &object.tag, &object.ModTime)
	if !b.HasContentTags {
		described.Revision = 1
	}
	b.service.describeArchive(&described, object)
	return described
}

// findObject returns the object at name if it has version, or if version is empty.
func (b *Bucket) findObject(name string, version store.Version) (*Object, error) {
	switch object := b.objects[name]; {
	case object == nil:
		return nil, StatusError(http.StatusNotFound)
	case version != "" && object.tag != bucket.ExtractTag(version):
		return nil, StatusError(http.StatusPreconditionFailed)
	default:
		return object, nil
	}
}

// checkPrecondition is for a write. Only S3 answers with 404 if the expected version is absent.
func (b *Bucket) checkPrecondition(name string, precondition store.Version) error {
	isPresent := b.objects[name] != nil
	switch {
	case precondition == "", precondition == bucket.VersionAbsent && !isPresent:
		return nil
	case !isPresent && !b.HasContentTags:
		return StatusError(http.StatusPreconditionFailed)
	}
	_, err := b.findObject(name, precondition)
	return err
}
