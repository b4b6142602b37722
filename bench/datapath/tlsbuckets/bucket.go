package main

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// maxStoredSize bounds the content that is kept for a key outside the dataset. It excludes a staged part.
const maxStoredSize = 8<<20 - 1

// Each message is an S3 error code.
var (
	errNoSuchKey      = errors.New("NoSuchKey")
	errNoSuchUpload   = errors.New("NoSuchUpload")
	errPrecondition   = errors.New("PreconditionFailed")
	errInvalidPart    = errors.New("InvalidPart")
	errBadDigest      = errors.New("BadDigest")
	errNotImplemented = errors.New("NotImplemented")
	errSlowDown       = errors.New("SlowDown")
	statusByError     = map[error]int{
		errNoSuchKey: 404, errNoSuchUpload: 404, errPrecondition: 412, errInvalidPart: 400, errBadDigest: 400,
		errNotImplemented: 501, errSlowDown: 503,
	}
)

// An object is an object or a part. index is -1 outside the dataset.
type object struct {
	key        string
	index      int
	size       int64
	crc        uint32
	generation uint32
	writeTime  uint32
	content    []byte
	metadata   map[string]string
}

func (o object) getModTime() time.Time { return time.Unix(int64(o.writeTime), 0).UTC() }

// formatETag uses the multipart form, which no client takes for an MD5.
func (o object) formatETag() string {
	return fmt.Sprintf("%08x%012x%012x-1", o.generation, o.index+1, o.size)
}

func formatCRC32(crc uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc))
}

// Report is a bucket's own record of its requests and content.
type Report struct {
	ExpectedObjects, PresentObjects, CorruptObjects, RewrittenObjects int
	EarlyMarkers, OpenUploads, OtherObjects                           int
	PresentBytes, ReceivedBytes, SentBytes, ListedKeys                int64
	// ActiveTransfers counts the payload requests in progress, and Connections those of all buckets so far.
	ActiveTransfers, Connections int64
	Requests                     map[string]int
}

type version struct{ generation, writeTime uint32 }

type bucket struct {
	dataset
	receivedBytes, sentBytes, activeTransfers atomic.Int64

	mutex      sync.Mutex
	report     Report
	generation uint32
	// versions is indexed like the dataset. A generation of 0 means that the object is absent.
	versions  []version
	others    map[string]object
	otherKeys []string // sorted
	uploads   map[string]map[string]object
}

var (
	bucketMutex sync.Mutex
	buckets     = map[string]*bucket{}
)

func getBucket(name string) *bucket {
	bucketMutex.Lock()
	defer bucketMutex.Unlock()
	if buckets[name] == nil {
		b := &bucket{dataset: parseDataset(name), others: map[string]object{}, uploads: map[string]map[string]object{}}
		var initial version
		if strings.HasPrefix(name, "source-") {
			initial = version{1, 1_700_000_000}
		}
		b.versions = slices.Repeat([]version{initial}, b.objectCount)
		b.report = Report{ExpectedObjects: b.objectCount, Requests: map[string]int{}}
		buckets[name] = b
	}
	return buckets[name]
}

func (b *bucket) buildReport() Report {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	report := b.report
	report.Requests = maps.Clone(report.Requests)
	report.OpenUploads, report.OtherObjects = len(b.uploads), len(b.others)
	report.ReceivedBytes, report.SentBytes = b.receivedBytes.Load(), b.sentBytes.Load()
	report.ActiveTransfers, report.Connections = b.activeTransfers.Load(), acceptedCount.Load()
	return report
}

func (b *bucket) describeObject(index int, key string) object {
	current := b.versions[index]
	return object{
		key:        key,
		index:      index,
		size:       b.computeSize(index),
		generation: current.generation,
		writeTime:  current.writeTime,
	}
}

// lookupObject requires mutex. The generation of an absent object is 0.
func (b *bucket) lookupObject(key string) object {
	if index := b.findObject(key); index >= 0 {
		return b.describeObject(index, key)
	}
	return b.others[key]
}

// A condition returns an error if a request does not apply to the current object. Its generation may be 0.
type condition func(current object) error

func (b *bucket) statObject(key string, check condition) (object, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.lookupObject(key)
	if current.generation == 0 {
		return current, errNoSuchKey
	}
	return current, check(current)
}

func (b *bucket) getCRC32(o object) uint32 {
	if o.index >= 0 {
		return uint32(b.computeCRC(o.index, 32))
	}
	return o.crc
}

// publishObject counts a dataset object as corrupt unless it has the expected size and CRC32C.
func (b *bucket) publishObject(o object, check condition) (object, error) {
	o.index = b.findObject(o.key)
	isCorrupt := o.index >= 0 && (o.size != b.computeSize(o.index) || o.crc != b.getCRC32(o))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous := b.lookupObject(o.key)
	if err := check(previous); err != nil {
		return o, err
	}
	b.generation++
	o.generation, o.writeTime = b.generation, uint32(time.Now().Unix())
	if o.index < 0 {
		if strings.HasSuffix(o.key, "/complete.json") && b.report.PresentObjects < b.objectCount {
			b.report.EarlyMarkers++
		}
		b.others[o.key] = o
		if position, isFound := slices.BinarySearch(b.otherKeys, o.key); !isFound {
			b.otherKeys = slices.Insert(b.otherKeys, position, o.key)
		}
		return o, nil
	}
	if isCorrupt {
		b.report.CorruptObjects++
	}
	if previous.generation != 0 {
		b.report.RewrittenObjects++
	} else {
		b.report.PresentObjects++
		b.report.PresentBytes += o.size
	}
	b.versions[o.index] = version{o.generation, o.writeTime}
	return o, nil
}

func (b *bucket) deleteObject(key string, check condition) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	current := b.lookupObject(key)
	if current.generation == 0 {
		return errNoSuchKey
	} else if err := check(current); err != nil {
		return err
	}
	if current.index >= 0 {
		b.versions[current.index] = version{}
		b.report.PresentObjects--
		b.report.PresentBytes -= current.size
		return nil
	}
	position, _ := slices.BinarySearch(b.otherKeys, key)
	b.otherKeys = slices.Delete(b.otherKeys, position, position+1)
	delete(b.others, key)
	return nil
}

// listObjects returns up to limit objects with prefix from start on, and the start of the next page, if any.
// With isDelimited, it returns a common prefix as an object of generation 0.
func (b *bucket) listObjects(prefix, start string, limit int, isDelimited bool) (objects []object, nextStart string) {
	start = max(prefix, start)
	index, endIndex := b.searchKey(start), b.searchKey(prefix+"\xff")
	b.mutex.Lock()
	defer b.mutex.Unlock()
	defer func() { b.report.ListedKeys += int64(len(objects)) }()
	if b.report.PresentObjects == 0 && b.objectCount > 0 && b.versions[0].generation == 0 {
		index = endIndex
	}
	position, _ := slices.BinarySearch(b.otherKeys, start)
	for {
		for index < endIndex && b.versions[index].generation == 0 {
			index++
		}
		var next object
		if index < endIndex {
			next = b.describeObject(index, formatKey(index))
		}
		if position < len(b.otherKeys) && strings.HasPrefix(b.otherKeys[position], prefix) &&
			(next.key == "" || b.otherKeys[position] < next.key) {
			next = b.others[b.otherKeys[position]]
			position++
		} else {
			index++
		}
		if next.key == "" || len(objects) == limit {
			return objects, next.key
		}
		if name, _, isFound := strings.Cut(next.key[len(prefix):], "/"); isFound && isDelimited {
			next = object{key: prefix + name + "/"}
			index = b.searchKey(next.key + "\xff")
			position, _ = slices.BinarySearch(b.otherKeys, next.key+"\xff")
		}
		objects = append(objects, next)
	}
}

func (b *bucket) putPart(uploadID, partID string, part object, createsUpload bool) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.uploads[uploadID] == nil {
		if !createsUpload {
			return errNoSuchUpload
		}
		b.uploads[uploadID] = map[string]object{}
	}
	if partID != "" {
		b.uploads[uploadID][partID] = part
	}
	return nil
}

// getParts returns nil if the upload does not exist.
func (b *bucket) getParts(uploadID string) map[string]object {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.uploads[uploadID])
}

func (b *bucket) deleteUpload(uploadID string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.uploads, uploadID)
}

func (o *object) appendPart(part object) {
	o.crc = uint32(appendCRC(uint64(o.crc), uint64(part.crc), part.size, crc32.Castagnoli, 32))
	o.size += part.size
	o.content = append(o.content, part.content...)
}

func (b *bucket) completeUpload(key, uploadID string, partIDs []string, check condition) (object, error) {
	parts := b.getParts(uploadID)
	result := object{key: key}
	if parts == nil {
		return result, errNoSuchUpload
	}
	for _, partID := range partIDs {
		part, isFound := parts[partID]
		if !isFound {
			return result, errInvalidPart
		}
		result.appendPart(part)
	}
	result, err := b.publishObject(result, check)
	if err == nil {
		b.deleteUpload(uploadID)
	}
	return result, err
}

// An exchange is one request and its response.
type exchange struct {
	http.ResponseWriter
	request *http.Request
	query   url.Values
	bucket  *bucket
	key     string
	// kind names the request in Report.Requests.
	kind       string
	writeError func(status int, err error)
}

func serveRequest(w http.ResponseWriter, r *http.Request, handle func(*exchange) error) {
	x := &exchange{ResponseWriter: w, request: r, query: r.URL.Query(), kind: r.Method}
	if tracesRequests {
		fmt.Printf("%7.3f %s %s\n", time.Since(startTime).Seconds(), r.Method, r.URL)
	}
	err := handle(x)
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body)
		status := cmp.Or(statusByError[err], http.StatusInternalServerError)
		if status >= 500 && !errors.Is(err, errSlowDown) && r.Context().Err() == nil {
			log.Printf("%s %s: %v", r.Method, r.URL, err)
		}
		x.writeError(status, err)
	}
	switch {
	case x.key == "":
	case strings.HasPrefix(x.key, keyPrefix):
		x.kind += " data"
	default:
		x.kind += " metadata"
	}
	x.bucket.mutex.Lock()
	defer x.bucket.mutex.Unlock()
	x.bucket.report.Requests[x.kind]++
}

// selectObject sets the bucket and key from "BUCKET/KEY", and waits for the request's latency.
func (x *exchange) selectObject(path string) {
	name, key, _ := strings.Cut(path, "/")
	x.bucket, x.key = getBucket(name), key
	time.Sleep(latency)
	if x.drawFault(stalledShare) {
		time.Sleep(stallDuration)
	}
}

func (x *exchange) drawFault(share float64) bool {
	return x.bucket.objectCount > 0 && rand.Float64() < share
}

func (x *exchange) checkETag(current object) error {
	ifMatch := x.request.Header.Get("If-Match")
	switch {
	case ifMatch != "" && current.generation == 0:
		return errNoSuchKey
	case ifMatch != "" && trimQuotes(ifMatch) != current.formatETag(),
		x.request.Header.Get("If-None-Match") != "" && current.generation != 0:
		return errPrecondition
	}
	return nil
}

// readContent returns body's size and CRC32C, and a small body's content if the key is outside the dataset.
func (x *exchange) readContent(body io.Reader) (result object, err error) {
	result = object{key: x.key, index: -1}
	isStored := x.bucket.findObject(x.key) < 0
	x.bucket.activeTransfers.Add(1)
	defer x.bucket.activeTransfers.Add(-1)
	buffer := batchPool.Get().(*[]byte)
	defer batchPool.Put(buffer)
	for startTime := time.Now(); err == nil; {
		var size int
		size, err = io.ReadFull(body, (*buffer)[:blockSize])
		block := (*buffer)[:size]
		result.crc = crc32.Update(result.crc, crc32Table, block)
		result.size += int64(size)
		if isStored = isStored && result.size <= maxStoredSize && x.request.ContentLength <= maxStoredSize; isStored {
			result.content = append(result.content, block...)
		} else {
			x.bucket.receivedBytes.Add(int64(len(result.content) + size))
			result.content = nil
		}
		limitRate(startTime, result.size)
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF && x.request.Context().Err() == nil {
		err = nil
	}
	return result, err
}

func (x *exchange) readMetadata(prefix string) map[string]string {
	metadata := map[string]string{}
	for name, values := range x.request.Header {
		if suffix, isMetadata := strings.CutPrefix(name, prefix); isMetadata {
			metadata[suffix] = values[0]
		}
	}
	return metadata
}

// sendObject answers a GET or HEAD request, whose byte range may be empty.
func (x *exchange) sendObject(o object, byteRange, metadataPrefix string) error {
	first, last, status := int64(0), o.size-1, http.StatusOK
	header := x.Header()
	if byteRange != "" {
		_, _ = fmt.Sscanf(byteRange, "bytes=%d-%d", &first, &last)
		last, status = min(last, o.size-1), http.StatusPartialContent
		header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, o.size))
	}
	for name, value := range o.metadata {
		header.Set(metadataPrefix+name, value)
	}
	header.Set("Last-Modified", o.getModTime().Format(http.TimeFormat))
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(last+1-first, 10))
	x.WriteHeader(status)
	if x.request.Method == http.MethodHead {
		return nil
	} else if o.index < 0 {
		_, _ = x.Write(o.content[first : last+1])
		return nil
	}
	x.bucket.activeTransfers.Add(1)
	defer x.bucket.activeTransfers.Add(-1)
	for offset, startTime := first, time.Now(); offset <= last; offset += blockSize {
		limitRate(startTime, offset-first)
		block := x.bucket.getContent(o.index, offset, min(blockSize, last+1-offset))
		if writeBlock(x.ResponseWriter, x.request, block) != nil {
			break
		}
		x.bucket.sentBytes.Add(int64(len(block)))
	}
	return nil
}

func (x *exchange) sendText(text []byte) error {
	x.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_ = writeBlock(x.ResponseWriter, x.request, text) // The client has gone.
	return nil
}
