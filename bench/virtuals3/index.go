package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	sourceBucket = "source"
	pageSize     = 1000
)

// Each message is an S3 error code.
var (
	errNoSuchKey    = errors.New("NoSuchKey")
	errNoSuchUpload = errors.New("NoSuchUpload")
	errPrecondition = errors.New("PreconditionFailed")
	errInvalidPart  = errors.New("InvalidPart")
)

// Object is an object or a part. Content is kept only for keys outside the dataset.
type Object struct {
	Key, ETag, Checksum string
	PartNumber          int
	Offset, Size        int64
	IsCorrupt           bool
	LastModified        time.Time
	Content             []byte
}

type Request struct {
	Bucket, UploadID, IfMatch, IfNoneMatch, StartAfter string
	Object
	Parts []Object
}

// Report is a bucket's own record of what it received.
type Report struct {
	ExpectedObjects, PresentObjects, CorruptObjects, RewrittenObjects int
	EarlyMarkers, OpenUploads, OtherObjects, WriteRequests            int
	PresentBytes, ReceivedBytes                                       int64
	BytesByUnixSecond                                                 map[int64]int64
}

type bucket struct {
	report     Report
	writeTimes []uint32 // Unix seconds by dataset index; 0 if the object is absent
	others     map[string]Object
	otherKeys  []string // sorted
	uploads    map[string]map[int]Object
}

// Index holds the state of all buckets. Its exported methods are net/rpc handlers.
type Index struct {
	mutex       sync.Mutex
	data        *Dataset
	buckets     map[string]*bucket
	uploadCount int
}

// lockBucket locks the index and returns the named bucket, which it creates on first use.
func (x *Index) lockBucket(name string) *bucket {
	x.mutex.Lock()
	if x.buckets[name] == nil {
		var writeTime uint32
		if name == sourceBucket {
			writeTime = sourceWriteTime
		}
		x.buckets[name] = &bucket{
			report:     Report{ExpectedObjects: x.data.CountObjects(), BytesByUnixSecond: map[int64]int64{}},
			writeTimes: slices.Repeat([]uint32{writeTime}, x.data.CountObjects()),
			others:     map[string]Object{},
			uploads:    map[string]map[int]Object{},
		}
	}
	return x.buckets[name]
}

func (x *Index) describeObject(b *bucket, index int) Object {
	return Object{
		Key: x.data.FormatKey(
			index,
		),
		Size:         x.data.ComputeSize(index),
		ETag:         fmt.Sprintf(`"%016x%016x-1"`, x.data.Seed, index),
		LastModified: time.Unix(int64(b.writeTimes[index]), 0).UTC(),
	}
}

func (x *Index) findObject(b *bucket, key string) (Object, bool) {
	if index := x.data.FindObject(key); index >= 0 {
		return x.describeObject(b, index), b.writeTimes[index] != 0
	}
	object, exists := b.others[key]
	return object, exists
}

func (x *Index) recordWrite(b *bucket, object Object) {
	b.report.WriteRequests++
	if strings.HasPrefix(object.Key, keyPrefix) {
		b.report.ReceivedBytes += object.Size
		b.report.BytesByUnixSecond[time.Now().Unix()] += object.Size
	}
}

func (x *Index) publishObject(b *bucket, request Request, reply *Object) error {
	previous, exists := x.findObject(b, request.Key)
	switch {
	case request.IfMatch != "" && !exists:
		return errNoSuchKey
	case request.IfMatch != "" && request.IfMatch != previous.ETag, request.IfNoneMatch != "" && exists:
		return errPrecondition
	}
	index := x.data.FindObject(request.Key)
	if index < 0 {
		if strings.HasSuffix(request.Key, "/complete.json") && b.report.PresentObjects < b.report.ExpectedObjects {
			b.report.EarlyMarkers++
		}
		*reply = request.Object
		reply.ETag, reply.LastModified = formatETag(request.Object), time.Now().UTC().Truncate(time.Second)
		b.others[request.Key] = *reply
		if position, found := slices.BinarySearch(b.otherKeys, request.Key); !found {
			b.otherKeys = slices.Insert(b.otherKeys, position, request.Key)
		}
		return nil
	}
	if request.IsCorrupt || request.Size != previous.Size {
		b.report.CorruptObjects++
	}
	if exists {
		b.report.RewrittenObjects++
	} else {
		b.report.PresentObjects++
		b.report.PresentBytes += request.Size
	}
	b.writeTimes[index] = uint32(time.Now().Unix())
	*reply = x.describeObject(b, index)
	return nil
}

// formatETag returns an ETag in the multipart form, which no client takes for an MD5.
func formatETag(object Object) string {
	return fmt.Sprintf(`"%08x%012x%012x-1"`, crc32.ChecksumIEEE(object.Content), object.Offset, object.Size)
}

func (x *Index) GetObject(request Request, reply *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	object, exists := x.findObject(b, request.Key)
	if !exists {
		return errNoSuchKey
	}
	if request.IfMatch != "" && request.IfMatch != object.ETag {
		return errPrecondition
	}
	*reply = object
	return nil
}

func (x *Index) PutObject(request Request, reply *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	x.recordWrite(b, request.Object)
	return x.publishObject(b, request, reply)
}

func (x *Index) DeleteObject(request Request, _ *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	if index := x.data.FindObject(request.Key); index >= 0 && b.writeTimes[index] != 0 {
		b.writeTimes[index] = 0
		b.report.PresentObjects--
		b.report.PresentBytes -= x.data.ComputeSize(index)
	}
	if position, found := slices.BinarySearch(b.otherKeys, request.Key); found {
		b.otherKeys = slices.Delete(b.otherKeys, position, position+1)
		delete(b.others, request.Key)
	}
	return nil
}

// ListObjects returns up to pageSize+1 objects after request.StartAfter whose keys start with request.Key.
//
//nolint:unparam // net/rpc requires the error result.
func (x *Index) ListObjects(request Request, reply *[]Object) error {
	b := x.lockBucket(request.Bucket)
	start := max(request.Key, request.StartAfter+"\x00")
	var objects []Object
	position, _ := slices.BinarySearch(b.otherKeys, start)
	for _, key := range b.otherKeys[position:min(position+pageSize+1, len(b.otherKeys))] {
		if !strings.HasPrefix(key, request.Key) {
			break
		}
		object := b.others[key]
		object.Content = nil
		objects = append(objects, object)
	}
	end := x.data.SearchKey(request.Key + "\xff")
	for index, limit := x.data.SearchKey(start), len(objects)+pageSize; index < end && len(objects) <= limit; index++ {
		if b.writeTimes[index] != 0 {
			objects = append(objects, x.describeObject(b, index))
		}
	}
	x.mutex.Unlock()
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	*reply = objects[:min(len(objects), pageSize+1)]
	return nil
}

func (x *Index) CreateUpload(request Request, uploadID *string) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	x.recordWrite(b, request.Object)
	x.uploadCount++
	*uploadID = fmt.Sprint("upload-", x.uploadCount)
	b.uploads[*uploadID] = map[int]Object{}
	return nil
}

func (x *Index) PutPart(request Request, reply *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	x.recordWrite(b, request.Object)
	if b.uploads[request.UploadID] == nil {
		return errNoSuchUpload
	}
	request.ETag = formatETag(request.Object)
	b.uploads[request.UploadID][request.PartNumber] = request.Object
	reply.ETag = request.ETag
	return nil
}

// ListParts returns up to pageSize+1 parts after request.PartNumber.
func (x *Index) ListParts(request Request, reply *[]Object) error {
	parts := x.lockBucket(request.Bucket).uploads[request.UploadID]
	defer x.mutex.Unlock()
	if parts == nil {
		return errNoSuchUpload
	}
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		if number > request.PartNumber && len(*reply) <= pageSize {
			*reply = append(*reply, parts[number])
		}
	}
	return nil
}

func (x *Index) CompleteUpload(request Request, reply *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	x.recordWrite(b, request.Object)
	if b.uploads[request.UploadID] == nil {
		return errNoSuchUpload
	}
	for _, listed := range request.Parts {
		part, exists := b.uploads[request.UploadID][listed.PartNumber]
		if !exists || part.ETag != listed.ETag {
			return errInvalidPart
		}
		request.IsCorrupt = request.IsCorrupt || part.IsCorrupt || part.Offset != request.Size
		request.Size += part.Size
		request.Content = append(request.Content, part.Content...)
	}
	err := x.publishObject(b, request, reply)
	if err == nil {
		delete(b.uploads, request.UploadID)
	}
	return err
}

func (x *Index) AbortUpload(request Request, _ *Object) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	if b.uploads[request.UploadID] == nil {
		return errNoSuchUpload
	}
	delete(b.uploads, request.UploadID)
	return nil
}

func (x *Index) GetReport(request Request, reply *Report) error {
	b := x.lockBucket(request.Bucket)
	defer x.mutex.Unlock()
	*reply = b.report
	reply.OpenUploads, reply.OtherObjects = len(b.uploads), len(b.others)
	reply.BytesByUnixSecond = maps.Clone(b.report.BytesByUnixSecond)
	return nil
}
