package main

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const crc32Header = "X-Amz-Checksum-Crc32c"

// A chunkedReader decodes the aws-chunked encoding, and ignores its trailers.
type chunkedReader struct {
	source    *bufio.Reader
	remaining int64
}

func (r *chunkedReader) Read(output []byte) (int, error) {
	for r.remaining == 0 {
		line, err := r.source.ReadString('\n')
		if err != nil {
			return 0, err
		}
		sizeText, _, _ := strings.Cut(strings.TrimSpace(line), ";")
		if r.remaining, _ = strconv.ParseInt(sizeText, 16, 64); sizeText == "0" {
			_, _ = io.Copy(io.Discard, r.source)
			return 0, io.EOF
		}
	}
	size, err := r.source.Read(output[:min(int64(len(output)), r.remaining)])
	r.remaining -= int64(size)
	return size, err
}

func handleS3(x *exchange) error {
	x.writeError = func(status int, err error) {
		x.WriteHeader(status)
		fmt.Fprintf(x, "<Error><Code>%s</Code></Error>", err)
	}
	x.selectObject(x.request.URL.Path[1:])
	method, uploadID := x.request.Method, x.query.Get("uploadId")
	switch {
	case x.drawFault(throttledShare):
		return errSlowDown
	case x.key == "" && x.query.Has("uploads"):
		return x.sendText([]byte("<ListMultipartUploadsResult><IsTruncated>false</IsTruncated></ListMultipartUploadsResult>"))
	case x.key == "" && method == http.MethodGet:
		return listS3Objects(x)
	case x.key == "" && method != http.MethodPost:
		return nil
	case x.key == "", x.request.Header.Get("X-Amz-Copy-Source") != "":
		return errNotImplemented
	case method == http.MethodPut:
		return putS3Content(x, uploadID)
	case x.query.Has("uploads"):
		x.kind, uploadID = "CREATE_UPLOAD", rand.Text()
		_ = x.bucket.putPart(uploadID, "", object{}, true)
		return x.sendText(fmt.Appendf(nil,
			"<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", uploadID))
	case method == http.MethodPost:
		return completeS3Upload(x, uploadID)
	case method == http.MethodDelete && uploadID != "":
		x.bucket.deleteUpload(uploadID)
		return nil
	case method == http.MethodDelete:
		if err := x.bucket.deleteObject(x.key, x.checkETag); !errors.Is(err, errNoSuchKey) {
			return err
		}
		return nil
	case uploadID != "":
		return listS3Parts(x, uploadID)
	}
	o, err := x.bucket.statObject(x.key, x.checkETag)
	if err != nil {
		return err
	}
	x.Header().Set("ETag", `"`+o.formatETag()+`"`)
	byteRange := x.request.Header.Get("Range")
	// CRC64NVME is what S3 computes for an upload without a checksum.
	if x.request.Header.Get("X-Amz-Checksum-Mode") != "" && byteRange == "" && o.index >= 0 {
		sum := binary.BigEndian.AppendUint64(nil, x.bucket.computeCRC(o.index, 64))
		x.Header().Set("X-Amz-Checksum-Crc64nvme", base64.StdEncoding.EncodeToString(sum))
		x.Header().Set("X-Amz-Checksum-Type", "FULL_OBJECT")
	}
	return x.sendObject(o, byteRange, "X-Amz-Meta-")
}

func putS3Content(x *exchange, uploadID string) error {
	var body io.Reader = x.request.Body
	if x.request.Header.Get("X-Amz-Decoded-Content-Length") != "" {
		body = &chunkedReader{source: bufio.NewReader(body)}
	}
	o, err := x.readContent(body)
	if err != nil {
		return err
	}
	if expected := x.request.Header.Get(crc32Header); expected != "" && expected != formatCRC32(o.crc) {
		return errBadDigest
	}
	if uploadID != "" {
		x.kind, o.generation = "PUT_PART", o.crc
		err = x.bucket.putPart(uploadID, x.query.Get("partNumber"), o, false)
	} else {
		o.metadata = x.readMetadata("X-Amz-Meta-")
		o, err = x.bucket.publishObject(o, x.checkETag)
	}
	x.Header().Set(crc32Header, formatCRC32(o.crc))
	x.Header().Set("ETag", `"`+o.formatETag()+`"`)
	return err
}

func completeS3Upload(x *exchange, uploadID string) error {
	x.kind = "COMPLETE_UPLOAD"
	var body struct {
		PartNumbers []string `xml:"Part>PartNumber"`
	}
	if err := xml.NewDecoder(x.request.Body).Decode(&body); err != nil {
		return err
	}
	o, err := x.bucket.completeUpload(x.key, uploadID, body.PartNumbers, x.checkETag)
	if err != nil {
		return err
	}
	return x.sendText(fmt.Appendf(nil,
		`<CompleteMultipartUploadResult><ETag>"%s"</ETag></CompleteMultipartUploadResult>`, o.formatETag()))
}

func listS3Parts(x *exchange, uploadID string) error {
	x.kind = "LIST_PARTS"
	parts := x.bucket.getParts(uploadID)
	if parts == nil {
		return errNoSuchUpload
	}
	text := []byte("<ListPartsResult>")
	number, _ := strconv.Atoi(x.query.Get("part-number-marker"))
	for listedCount := 0; number < 10_000 && listedCount < 1000; {
		number++
		if part, isFound := parts[strconv.Itoa(number)]; isFound {
			listedCount++
			text = fmt.Appendf(text, `<Part><PartNumber>%d</PartNumber><ETag>"%s"</ETag><Size>%d</Size>`+
				"<ChecksumCRC32C>%s</ChecksumCRC32C></Part>", number, part.formatETag(), part.size, formatCRC32(part.crc))
		}
	}
	return x.sendText(fmt.Appendf(text,
		"<IsTruncated>%t</IsTruncated><NextPartNumberMarker>%d</NextPartNumberMarker></ListPartsResult>",
		number < 10_000, number))
}

// listS3Objects does not escape keys, which must therefore have no character that XML reserves.
func listS3Objects(x *exchange) error {
	x.kind = "LIST"
	start := x.query.Get("continuation-token")
	if after := cmp.Or(x.query.Get("start-after"), x.query.Get("marker")); start == "" && after != "" {
		start = after + "\x00"
	}
	limit, _ := strconv.Atoi(x.query.Get("max-keys"))
	objects, nextStart := x.bucket.listObjects(x.query.Get("prefix"), start, min(cmp.Or(limit, 1000), 1000),
		x.query.Get("delimiter") != "")
	text := fmt.Appendf(make([]byte, 0, 340*len(objects)+512),
		"<ListBucketResult><KeyCount>%d</KeyCount><IsTruncated>%t</IsTruncated>", len(objects), nextStart != "")
	if nextStart != "" {
		text = fmt.Appendf(text, "<NextContinuationToken>%s</NextContinuationToken>", nextStart)
	}
	for _, o := range objects {
		if o.generation == 0 {
			text = fmt.Appendf(text, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", o.key)
			continue
		}
		text = append(append(append(text, "<Contents><Key>"...), o.key...), "</Key><LastModified>"...)
		text = append(o.getModTime().AppendFormat(text, "2006-01-02T15:04:05.000Z"), "</LastModified><ETag>&quot;"...)
		text = append(append(text, o.formatETag()...), "&quot;</ETag><ChecksumAlgorithm>CRC64NVME</ChecksumAlgorithm>"+
			"<ChecksumType>FULL_OBJECT</ChecksumType><Size>"...)
		text = append(strconv.AppendInt(text, o.size, 10), "</Size><StorageClass>STANDARD</StorageClass></Contents>"...)
	}
	return x.sendText(append(text, "</ListBucketResult>"...))
}
