package main

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

var azureCodes = map[error]string{
	errNoSuchKey: "BlobNotFound", errNoSuchUpload: "BlobNotFound", errPrecondition: "ConditionNotMet",
	errInvalidPart: "InvalidBlockList",
}

// handleAzure serves the requests of a destination at /ACCOUNT/CONTAINER/BLOB.
// It returns a request's MD5 or CRC64 without computing it; the Report still checks the content.
func handleAzure(x *exchange) error {
	x.writeError = func(status int, err error) {
		x.Header().Set("X-Ms-Error-Code", cmp.Or(azureCodes[err], err.Error()))
		x.WriteHeader(status)
	}
	_, path, _ := strings.Cut(x.request.URL.Path[1:], "/")
	x.selectObject(path)
	switch method, component := x.request.Method, x.query.Get("comp"); {
	case component == "list":
		return listAzureBlobs(x)
	case x.key == "":
		return nil
	case method == http.MethodPut:
		return putAzureContent(x, component)
	case method == http.MethodDelete:
		x.bucket.deleteUpload(x.key)
		err := x.bucket.deleteObject(x.key, x.checkETag)
		if err == nil {
			x.WriteHeader(http.StatusAccepted)
		}
		return err
	case component == "blocklist":
		x.kind = "LIST_PARTS"
		text := []byte("<BlockList><UncommittedBlocks>")
		for blockID, block := range x.bucket.getParts(x.key) {
			text = fmt.Appendf(text, "<Block><Name>%s</Name><Size>%d</Size></Block>", blockID, block.size)
		}
		return x.sendText(append(text, "</UncommittedBlocks></BlockList>"...))
	}
	o, err := x.bucket.statObject(x.key, x.checkETag)
	if err != nil {
		return err
	}
	x.Header().Set("ETag", `"`+o.formatETag()+`"`)
	return x.sendObject(o, x.request.Header.Get("X-Ms-Range"), "X-Ms-Meta-")
}

func putAzureContent(x *exchange, component string) (err error) {
	var o object
	switch component {
	case "blocklist":
		x.kind = "COMPLETE_UPLOAD"
		var body struct{ Latest []string }
		if err = xml.NewDecoder(x.request.Body).Decode(&body); err == nil {
			o, err = x.bucket.completeUpload(x.key, x.key, body.Latest, x.checkETag)
		}
	case "block":
		x.kind = "PUT_PART"
		if o, err = x.readContent(x.request.Body); err == nil {
			err = x.bucket.putPart(x.key, x.query.Get("blockid"), o, true)
		}
	case "":
		if o, err = x.readContent(x.request.Body); err == nil {
			o.metadata = x.readMetadata("X-Ms-Meta-")
			o, err = x.bucket.publishObject(o, x.checkETag)
		}
	default:
		err = errNotImplemented
	}
	if err != nil {
		return err
	}
	for _, name := range []string{"Content-MD5", "X-Ms-Content-Crc64"} {
		if sum := x.request.Header.Get(name); sum != "" {
			x.Header().Set(name, sum)
		}
	}
	x.Header().Set("ETag", `"`+o.formatETag()+`"`)
	x.WriteHeader(http.StatusCreated)
	return nil
}

func listAzureBlobs(x *exchange) error {
	x.kind = "LIST"
	limit, _ := strconv.Atoi(x.query.Get("maxresults"))
	objects, nextStart := x.bucket.listObjects(
		x.query.Get("prefix"),
		cmp.Or(x.query.Get("marker"), x.query.Get("startFrom")),
		cmp.Or(limit, 5000),
		false,
	)
	text := []byte("<EnumerationResults><Blobs>")
	for _, o := range objects {
		text = fmt.Appendf(text, "<Blob><Name>%s</Name><Properties><Last-Modified>%s</Last-Modified><Etag>%s</Etag>"+
			"<Content-Length>%d</Content-Length></Properties></Blob>",
			o.key, o.getModTime().Format(http.TimeFormat), o.formatETag(), o.size)
	}
	return x.sendText(fmt.Appendf(text, "</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", nextStart))
}
