package main

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	bufferSize     = 256 << 10
	checksumHeader = "X-Amz-Checksum-Crc32c"
)

var (
	zeros        [bufferSize]byte
	bufferPool   = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	statusByCode = map[string]int{
		"NoSuchKey":          404,
		"NoSuchUpload":       404,
		"PreconditionFailed": 412,
		"InvalidPart":        400,
		"BadDigest":          400,
		"NotImplemented":     501,
	}
)

// Server speaks path-style S3. It handles payload itself, and sends only metadata to the Index.
type Server struct {
	data                 *Dataset
	indexes              []*indexClient
	latency, listLatency time.Duration
	bytesPerSecond       float64

	durations durationTable
}

// callIndex sends request to the index of its bucket, and completes the reply's object from the dataset.
func (s *Server) callIndex(operation Operation, request Request) (*Reply, error) {
	request.Operation = operation
	if request.DatasetIndex >= 0 {
		request.Key = ""
	}
	reply, err := s.indexes[crc32.ChecksumIEEE([]byte(request.Bucket))%uint32(len(s.indexes))].apply(request)
	if err != nil {
		return nil, err
	}
	deleteContentsLater(reply.UnusedContents)
	if request.DatasetIndex >= 0 {
		reply.ETag, reply.Size = s.data.FormatETag(request.DatasetIndex), s.data.ComputeSize(request.DatasetIndex)
	}
	return reply, nil
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	if query.Has("durations") {
		s.durations.writeJSON(w)
		return
	}
	if query.Has("size") {
		fmt.Fprint(w, s.data.SumSizes())
		return
	}
	defer s.durations.addRequest(r, time.Now())
	if err := s.routeRequest(w, r); err != nil && r.Context().Err() == nil {
		w.WriteHeader(cmp.Or(statusByCode[err.Error()], http.StatusInternalServerError))
		_ = writeXML(w, "Error", struct{ Code string }{err.Error()})
	}
}

func (s *Server) routeRequest(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	request := Request{
		UploadID:    query.Get("uploadId"),
		IfMatch:     r.Header.Get("If-Match"),
		IfNoneMatch: r.Header.Get("If-None-Match"),
	}
	request.Bucket, request.Key, _ = strings.Cut(r.URL.Path[1:], "/")
	request.DatasetIndex = s.data.FindObject(request.Key)
	request.PartNumber, _ = strconv.Atoi(cmp.Or(query.Get("partNumber"), query.Get("part-number-marker")))
	if query.Has("list-type") {
		time.Sleep(s.listLatency)
		request.Key = query.Get("prefix")
		request.StartAfter = cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
		maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
		request.DatasetIndex = -1
		return s.listObjects(w, request, query.Get("delimiter"), min(cmp.Or(maxKeys, pageSize), pageSize))
	}
	time.Sleep(s.latency)
	switch {
	case query.Has("report"):
		reply, err := s.callIndex(getReport, request)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(reply.Report)
	case request.Key == "" && r.Method == http.MethodHead:
		return nil
	case request.Key == "", r.Header.Get("X-Amz-Copy-Source") != "", r.Header.Get("X-Amz-Decoded-Content-Length") != "":
		return errors.New("NotImplemented")
	case r.Method == http.MethodPut:
		return s.putContent(w, r, request)
	case r.Method == http.MethodPost && query.Has("uploads"):
		reply, err := s.callIndex(createUpload, request)
		if err != nil {
			return err
		}
		return writeXML(w, "InitiateMultipartUploadResult", struct {
			UploadID string `xml:"UploadId"`
		}{reply.UploadID})
	case r.Method == http.MethodPost:
		return s.completeUpload(w, r, request)
	case r.Method == http.MethodDelete:
		operation := deleteObject
		if request.UploadID != "" {
			operation = abortUpload
		}
		_, err := s.callIndex(operation, request)
		return err
	case request.UploadID != "":
		return s.listParts(w, request)
	default:
		return s.getObject(w, r, request)
	}
}

func writeXML(w io.Writer, rootName string, value any) error {
	return xml.NewEncoder(w).EncodeElement(value, xml.StartElement{Name: xml.Name{Local: rootName}})
}

func (s *Server) limitRate(start time.Time, byteCount int64) {
	time.Sleep(time.Until(start.Add(time.Duration(float64(byteCount) / s.bytesPerSecond * float64(time.Second)))))
}

func (s *Server) getObject(w http.ResponseWriter, r *http.Request, request Request) error {
	object, err := s.callIndex(getObject, request)
	if err != nil {
		return err
	}
	first, last, status := int64(0), object.Size-1, http.StatusOK
	if count, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); count > 0 {
		last, status = min(last, object.Size-1), http.StatusPartialContent
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, object.Size))
	}
	w.Header().Set("ETag", object.ETag)
	w.Header().Set("Last-Modified", time.Unix(object.WriteTime, 0).UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", fmt.Sprint(last+1-first))
	w.WriteHeader(status)
	if r.Method == http.MethodHead {
		return nil
	}
	if request.DatasetIndex < 0 {
		if err := copyContents(w, object.Contents, first, last); err != nil {
			panic(http.ErrAbortHandler) // The status has been sent.
		}
		return nil
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	stream, start := s.data.NewKeystream(request.DatasetIndex, first), time.Now()
	for offset := first; offset <= last; offset += bufferSize {
		s.limitRate(start, offset-first)
		length := min(bufferSize, last+1-offset)
		stream.XORKeyStream(buffer[:length], zeros[:length])
		if _, err := w.Write(buffer[:length]); err != nil {
			break
		}
	}
	return nil
}

// checkContent compares body with the dataset, and sets object.Offset and object.IsCorrupt.
func (s *Server) checkContent(body io.Reader, object *Object) error {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	var stream cipher.Stream
	start := time.Now()
	for offset := int64(0); offset < object.Size; offset += bufferSize {
		s.limitRate(start, offset)
		content := buffer[:min(bufferSize, object.Size-offset)]
		if _, err := io.ReadFull(body, content); err != nil {
			return err
		}
		if stream == nil {
			if object.PartNumber > 1 {
				object.Offset = s.data.DecodeOffset(content)
			}
			stream = s.data.NewKeystream(object.DatasetIndex, object.Offset)
		}
		stream.XORKeyStream(content, content)
		object.IsCorrupt = object.IsCorrupt || !bytes.Equal(content, zeros[:len(content)])
	}
	return nil
}

func (s *Server) putContent(w http.ResponseWriter, r *http.Request, request Request) (err error) {
	request.Size = r.ContentLength
	checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	encoded := bufio.NewReader(r.Body)
	body := io.TeeReader(encoded, checksum)
	hasTrailer := r.Header.Get("X-Amz-Trailer") != ""
	if hasTrailer {
		request.Size, _ = strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
		body = io.TeeReader(httputil.NewChunkedReader(encoded), checksum)
	}
	var content []byte
	if request.DatasetIndex >= 0 {
		err = s.checkContent(body, &request.Object)
	} else {
		content, err = io.ReadAll(body)
	}
	if err != nil {
		return err
	}
	request.Checksum = base64.StdEncoding.EncodeToString(checksum.Sum(nil))
	expected := r.Header.Get(checksumHeader)
	if hasTrailer {
		_, _ = io.Copy(io.Discard, body) // It reads the last frame. A missing trailer fails the comparison.
		trailer, _ := textproto.NewReader(encoded).ReadMIMEHeader()
		expected = cmp.Or(trailer.Get(checksumHeader), "none")
	}
	if expected != "" && expected != request.Checksum {
		return errors.New("BadDigest")
	}
	w.Header().Set(checksumHeader, request.Checksum)
	if len(content) > 0 {
		reference, err := putContent(s.indexes[rand.IntN(len(s.indexes))].address, content)
		if err != nil {
			return err
		}
		request.Contents = []ContentReference{reference}
	}
	if request.UploadID != "" {
		request.ETag = formatETag(content, request.Object)
		w.Header().Set("ETag", request.ETag)
		_, err := s.callIndex(putPart, request)
		return err
	}
	if request.Checksum = ""; request.DatasetIndex < 0 {
		request.ETag = formatETag(content, request.Object)
	}
	reply, err := s.callIndex(putObject, request)
	if err == nil {
		w.Header().Set("ETag", reply.ETag)
	}
	return err
}

// formatETag returns an ETag in the multipart form, which no client takes for an MD5.
func formatETag(content []byte, object Object) string {
	return fmt.Sprintf(`"%08x%012x%012x-1"`, crc32.ChecksumIEEE(content), object.Offset, object.Size)
}

func (s *Server) completeUpload(w http.ResponseWriter, r *http.Request, request Request) error {
	var body struct{ Part []Object }
	if err := xml.NewDecoder(r.Body).Decode(&body); err != nil {
		return err
	}
	request.Parts, request.ETag = body.Part, formatETag(fmt.Append(nil, body.Part), request.Object)
	reply, err := s.callIndex(completeUpload, request)
	if err != nil {
		return err
	}
	return writeXML(w, "CompleteMultipartUploadResult", struct{ ETag string }{reply.ETag})
}

func (s *Server) listParts(w http.ResponseWriter, request Request) error {
	type part struct {
		PartNumber           int
		ETag, ChecksumCRC32C string
		Size                 int64
	}
	reply, err := s.callIndex(listParts, request)
	if err != nil {
		return err
	}
	parts := reply.Objects
	result := struct {
		IsTruncated          bool
		NextPartNumberMarker int
		Part                 []part
	}{IsTruncated: len(parts) > pageSize}
	for _, held := range parts[:min(len(parts), pageSize)] {
		result.Part = append(result.Part, part{held.PartNumber, held.ETag, held.Checksum, held.Size})
		result.NextPartNumberMarker = held.PartNumber
	}
	return writeXML(w, "ListPartsResult", result)
}
