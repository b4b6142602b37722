package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	sourceBucket = "source"
	pageSize     = 1000
	// blockLength is the number of dataset objects that a listing skips at once if none is present.
	blockLength = 4096
)

// Each message is an S3 error code.
var (
	errNoSuchKey    = errors.New("NoSuchKey")
	errNoSuchUpload = errors.New("NoSuchUpload")
	errPrecondition = errors.New("PreconditionFailed")
	errInvalidPart  = errors.New("InvalidPart")
)

// Object is an object or a part. The index has no Key, ETag or Size for an object of the dataset, which all servers compute.
type Object struct {
	Key, ETag, Checksum string
	// DatasetIndex is -1 for a key outside the dataset. Only such an object has Contents.
	DatasetIndex, PartNumber int
	Offset, Size             int64
	IsCorrupt                bool
	// WriteTime is in Unix seconds.
	WriteTime int64
	Contents  []ContentReference
}

type Operation uint8

const (
	getObject Operation = iota
	putObject
	deleteObject
	listObjects
	createUpload
	putPart
	listParts
	completeUpload
	abortUpload
	getReport
)

type Request struct {
	Operation                              Operation
	Bucket, UploadID, IfMatch, IfNoneMatch string
	Object
	Parts []Object
	// A listing returns up to MaxKeys other objects after StartAfter that have Key as their prefix,
	// and up to MaxKeys objects of the dataset from FirstIndex to before EndIndex.
	StartAfter                    string
	FirstIndex, EndIndex, MaxKeys int
}

type Reply struct {
	ErrorCode, UploadID string
	Object
	// Objects has a page of parts, or of keys outside the dataset.
	Objects []Object
	// A page of the dataset has differences from the previous entry, which encode in one byte each.
	IndexDeltas, WriteTimeDeltas []int64
	// UnusedContents belonged to objects that the request replaced or deleted.
	UnusedContents []ContentReference
	Report         *Report
}

// Report is a bucket's own record of what it received.
type Report struct {
	ExpectedObjects, PresentObjects, CorruptObjects, RewrittenObjects int
	EarlyMarkers, OpenUploads, OtherObjects, WriteRequests            int
	PresentBytes, ReceivedBytes, OtherBytes                           int64
	BytesByUnixSecond, ObjectsByUnixSecond                            map[int64]int64
}

type bucket struct {
	data          *Dataset
	report        Report
	writeTimes    []uint32 // Unix seconds by dataset index; 0 if the object is absent
	presentCounts []uint16 // by dataset index over blockLength
	others        map[string]Object
	otherKeys     []string // sorted
	uploads       map[string]map[int]Object
	uploadCount   int
}

var handlers = [...]func(*bucket, *Request, *Reply) error{
	getObject: (*bucket).getObject, putObject: (*bucket).putObject, deleteObject: (*bucket).deleteObject,
	listObjects: (*bucket).listObjects, createUpload: (*bucket).createUpload, putPart: (*bucket).putPart,
	listParts: (*bucket).listParts, completeUpload: (*bucket).completeUpload, abortUpload: (*bucket).abortUpload,
	getReport: (*bucket).getReport,
}

// Index holds the metadata of the buckets that are assigned to this server.
type Index struct {
	mutex   sync.Mutex
	data    *Dataset
	buckets map[string]*bucket
}

// ApplyBatch is a net/rpc handler. It creates a bucket on first use.
func (x *Index) ApplyBatch(requests []Request, replies *[]Reply) error {
	*replies = make([]Reply, len(requests))
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for i := range requests {
		request, reply := &requests[i], &(*replies)[i]
		if x.buckets[request.Bucket] == nil {
			x.buckets[request.Bucket] = newBucket(x.data, request.Bucket == sourceBucket)
		}
		if err := handlers[request.Operation](x.buckets[request.Bucket], request, reply); err != nil {
			reply.ErrorCode = err.Error()
		}
	}
	return nil
}

func newBucket(data *Dataset, isSource bool) *bucket {
	b := &bucket{
		data: data,
		report: Report{
			ExpectedObjects:   data.CountObjects(),
			BytesByUnixSecond: map[int64]int64{}, ObjectsByUnixSecond: map[int64]int64{},
		},
		writeTimes:    make([]uint32, data.CountObjects()),
		presentCounts: make([]uint16, data.CountObjects()/blockLength+1),
		others:        map[string]Object{},
		uploads:       map[string]map[int]Object{},
	}
	for index := 0; isSource && index < len(b.writeTimes); index++ {
		b.writeTimes[index] = sourceWriteTime
		b.presentCounts[index/blockLength]++
	}
	return b
}

func (b *bucket) findObject(request *Request) (Object, bool) {
	if index := request.DatasetIndex; index >= 0 {
		return Object{DatasetIndex: index, WriteTime: int64(b.writeTimes[index])}, b.writeTimes[index] != 0
	}
	object, exists := b.others[request.Key]
	return object, exists
}

// checkMatch returns the error of a request with If-Match.
func (b *bucket) checkMatch(request *Request) error {
	object, exists := b.findObject(request)
	switch {
	case !exists:
		return errNoSuchKey
	case object.DatasetIndex >= 0 && request.IfMatch == b.data.FormatETag(object.DatasetIndex):
	case request.IfMatch != "" && request.IfMatch != object.ETag:
		return errPrecondition
	}
	return nil
}

func (b *bucket) recordWrite(request *Request) {
	b.report.WriteRequests++
	if request.DatasetIndex >= 0 || strings.HasPrefix(request.Key, keyPrefix) {
		b.report.ReceivedBytes += request.Size
		b.report.BytesByUnixSecond[time.Now().Unix()] += request.Size
	}
}

func (b *bucket) publishObject(request *Request, reply *Reply) error {
	if request.IfMatch != "" {
		if err := b.checkMatch(request); err != nil {
			return err
		}
	}
	previous, exists := b.findObject(request)
	if request.IfNoneMatch != "" && exists {
		return errPrecondition
	}
	index, now := request.DatasetIndex, time.Now().Unix()
	if index < 0 {
		if strings.HasSuffix(request.Key, "/complete.json") && b.report.PresentObjects < b.report.ExpectedObjects {
			b.report.EarlyMarkers++
		}
		request.WriteTime = now
		b.others[request.Key], reply.Object, reply.UnusedContents = request.Object, request.Object, previous.Contents
		if position, found := slices.BinarySearch(b.otherKeys, request.Key); !found {
			b.otherKeys = slices.Insert(b.otherKeys, position, request.Key)
		}
		return nil
	}
	if request.IsCorrupt || request.Size != b.data.ComputeSize(index) {
		b.report.CorruptObjects++
	}
	if exists {
		b.report.RewrittenObjects++
	} else {
		b.report.PresentObjects++
		b.report.PresentBytes += request.Size
		b.report.ObjectsByUnixSecond[now]++
		b.presentCounts[index/blockLength]++
	}
	b.writeTimes[index] = uint32(now)
	reply.DatasetIndex = index
	return nil
}

func (b *bucket) getObject(request *Request, reply *Reply) error {
	reply.Object, _ = b.findObject(request)
	return b.checkMatch(request)
}

func (b *bucket) putObject(request *Request, reply *Reply) error {
	b.recordWrite(request)
	return b.publishObject(request, reply)
}

func (b *bucket) deleteObject(request *Request, reply *Reply) error {
	if index := request.DatasetIndex; index >= 0 && b.writeTimes[index] != 0 {
		b.writeTimes[index] = 0
		b.presentCounts[index/blockLength]--
		b.report.PresentObjects--
		b.report.PresentBytes -= b.data.ComputeSize(index)
	}
	if position, found := slices.BinarySearch(b.otherKeys, request.Key); found {
		b.otherKeys = slices.Delete(b.otherKeys, position, position+1)
		reply.UnusedContents = b.others[request.Key].Contents
		delete(b.others, request.Key)
	}
	return nil
}

func (b *bucket) listObjects(request *Request, reply *Reply) error {
	position, _ := slices.BinarySearch(b.otherKeys, max(request.Key, request.StartAfter+"\x00"))
	for _, key := range b.otherKeys[position:min(position+request.MaxKeys, len(b.otherKeys))] {
		if !strings.HasPrefix(key, request.Key) {
			break
		}
		object := b.others[key]
		object.Contents = nil
		reply.Objects = append(reply.Objects, object)
	}
	var previousIndex, previousTime int64
	for index := request.FirstIndex; index < request.EndIndex && len(reply.IndexDeltas) < request.MaxKeys; index++ {
		if b.presentCounts[index/blockLength] == 0 {
			index |= blockLength - 1
		} else if writeTime := int64(b.writeTimes[index]); writeTime != 0 {
			reply.IndexDeltas = append(reply.IndexDeltas, int64(index)-previousIndex)
			reply.WriteTimeDeltas = append(reply.WriteTimeDeltas, writeTime-previousTime)
			previousIndex, previousTime = int64(index), writeTime
		}
	}
	return nil
}

func (b *bucket) createUpload(request *Request, reply *Reply) error {
	b.recordWrite(request)
	b.uploadCount++
	reply.UploadID = fmt.Sprint("upload-", request.Bucket, "-", b.uploadCount)
	b.uploads[reply.UploadID] = map[int]Object{}
	return nil
}

func (b *bucket) putPart(request *Request, _ *Reply) error {
	b.recordWrite(request)
	if b.uploads[request.UploadID] == nil {
		return errNoSuchUpload
	}
	b.uploads[request.UploadID][request.PartNumber] = request.Object
	return nil
}

// listParts returns up to pageSize+1 parts after request.PartNumber.
func (b *bucket) listParts(request *Request, reply *Reply) error {
	parts := b.uploads[request.UploadID]
	if parts == nil {
		return errNoSuchUpload
	}
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		if number > request.PartNumber && len(reply.Objects) <= pageSize {
			reply.Objects = append(reply.Objects, parts[number])
		}
	}
	return nil
}

func (b *bucket) completeUpload(request *Request, reply *Reply) error {
	b.recordWrite(request)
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
		request.Contents = append(request.Contents, part.Contents...)
	}
	err := b.publishObject(request, reply)
	if err == nil {
		delete(b.uploads, request.UploadID)
	}
	return err
}

func (b *bucket) abortUpload(request *Request, _ *Reply) error {
	if b.uploads[request.UploadID] == nil {
		return errNoSuchUpload
	}
	delete(b.uploads, request.UploadID)
	return nil
}

func (b *bucket) getReport(_ *Request, reply *Reply) error {
	report := b.report
	report.OpenUploads, report.OtherObjects = len(b.uploads), len(b.others)
	report.BytesByUnixSecond = maps.Clone(report.BytesByUnixSecond)
	report.ObjectsByUnixSecond = maps.Clone(report.ObjectsByUnixSecond)
	for _, object := range b.others {
		report.OtherBytes += object.Size
	}
	reply.Report = &report
	return nil
}
