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
	"net/http"
	"net/http/httputil"
	"net/rpc"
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
	indexAddress         string
	latency, listLatency time.Duration
	bytesPerSecond       float64

	durations durationTable

	mutex  sync.Mutex
	client *rpc.Client
}

func (s *Server) callIndex(method string, request Request, reply any) (err error) {
	s.mutex.Lock()
	if s.client == nil {
		s.client, err = rpc.DialHTTP("tcp", s.indexAddress)
	}
	client := s.client
	s.mutex.Unlock()
	if err == nil {
		err = client.Call("Index."+method, request, reply)
	}
	if errors.Is(err, rpc.ErrShutdown) {
		s.mutex.Lock()
		s.client = nil
		s.mutex.Unlock()
	}
	return err
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("durations") {
		s.durations.writeJSON(w)
		return
	}
	if r.URL.Query().Has("size") {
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
	request.PartNumber, _ = strconv.Atoi(cmp.Or(query.Get("partNumber"), query.Get("part-number-marker")))
	if query.Has("list-type") {
		time.Sleep(s.listLatency)
		request.Key, request.StartAfter = query.Get(
			"prefix",
		), cmp.Or(
			query.Get("continuation-token"),
			query.Get("start-after"),
		)
		maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
		return s.listObjects(w, request, query.Get("delimiter"), min(cmp.Or(maxKeys, pageSize), pageSize))
	}
	time.Sleep(s.latency)
	switch {
	case query.Has("report"):
		var report Report
		if err := s.callIndex("GetReport", request, &report); err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(report)
	case request.Key == "" && r.Method == http.MethodHead:
		return nil
	case request.Key == "", r.Header.Get("X-Amz-Copy-Source") != "", r.Header.Get("X-Amz-Decoded-Content-Length") != "":
		return errors.New("NotImplemented")
	case r.Method == http.MethodPut:
		return s.putContent(w, r, request)
	case r.Method == http.MethodPost && query.Has("uploads"):
		var result struct {
			UploadID string `xml:"UploadId"`
		}
		if err := s.callIndex("CreateUpload", request, &result.UploadID); err != nil {
			return err
		}
		return writeXML(w, "InitiateMultipartUploadResult", result)
	case r.Method == http.MethodPost:
		return s.completeUpload(w, r, request)
	case r.Method == http.MethodDelete:
		method := "DeleteObject"
		if request.UploadID != "" {
			method = "AbortUpload"
		}
		return s.callIndex(method, request, new(Object))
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
	var object Object
	if err := s.callIndex("GetObject", request, &object); err != nil {
		return err
	}
	first, last, status := int64(0), object.Size-1, http.StatusOK
	if count, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); count > 0 {
		last, status = min(last, object.Size-1), http.StatusPartialContent
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, object.Size))
	}
	w.Header().Set("ETag", object.ETag)
	w.Header().Set("Last-Modified", object.LastModified.Format(http.TimeFormat))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", fmt.Sprint(last+1-first))
	w.WriteHeader(status)
	if r.Method == http.MethodHead {
		return nil
	}
	index := s.data.FindObject(request.Key)
	if index < 0 {
		_, _ = w.Write(object.Content[first : last+1])
		return nil
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	stream, start := s.data.NewKeystream(index, first), time.Now()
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
func (s *Server) checkContent(body io.Reader, index int, object *Object) error {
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
			stream = s.data.NewKeystream(index, object.Offset)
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
	if index := s.data.FindObject(request.Key); index >= 0 {
		err = s.checkContent(body, index, &request.Object)
	} else {
		request.Content, err = io.ReadAll(body)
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
	method := "PutObject"
	if request.UploadID != "" {
		method = "PutPart"
	}
	var object Object
	err = s.callIndex(method, request, &object)
	w.Header().Set("ETag", object.ETag)
	return err
}

func (s *Server) completeUpload(w http.ResponseWriter, r *http.Request, request Request) error {
	var body struct{ Part []Object }
	if err := xml.NewDecoder(r.Body).Decode(&body); err != nil {
		return err
	}
	request.Parts = body.Part
	var object Object
	if err := s.callIndex("CompleteUpload", request, &object); err != nil {
		return err
	}
	return writeXML(w, "CompleteMultipartUploadResult", struct{ ETag string }{object.ETag})
}

func (s *Server) listObjects(w http.ResponseWriter, request Request, delimiter string, maxKeys int) error {
	if isSourceListing(request) {
		return s.listSource(w, request, delimiter, maxKeys)
	}
	type content struct {
		Key, ETag    string
		Size         int64
		LastModified time.Time
	}
	var result struct {
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
		Contents              []content
		CommonPrefixes        []struct{ Prefix string }
	}
	for hasMore := true; hasMore; {
		var objects []Object
		if err := s.callIndex("ListObjects", request, &objects); err != nil {
			return err
		}
		hasMore = len(objects) > pageSize
		for _, object := range objects {
			if object.Key <= request.StartAfter {
				continue
			}
			if len(result.Contents)+len(result.CommonPrefixes) == maxKeys {
				result.IsTruncated, result.NextContinuationToken = true, request.StartAfter
				return writeXML(w, "ListBucketResult", result)
			}
			if name, _, found := strings.Cut(object.Key[len(request.Key):], delimiter); found && delimiter != "" {
				prefix := request.Key + name + delimiter
				result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{prefix})
				request.StartAfter = prefix + "\U0010FFFF"
			} else {
				result.Contents = append(result.Contents, content{object.Key, object.ETag, object.Size, object.LastModified})
				request.StartAfter = object.Key
			}
		}
	}
	return writeXML(w, "ListBucketResult", result)
}

func (s *Server) listParts(w http.ResponseWriter, request Request) error {
	type part struct {
		PartNumber           int
		ETag, ChecksumCRC32C string
		Size                 int64
	}
	var parts []Object
	if err := s.callIndex("ListParts", request, &parts); err != nil {
		return err
	}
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
