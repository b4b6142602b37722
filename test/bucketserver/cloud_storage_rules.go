package bucketserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/api/storage/v1"
)

var listedChecksumPattern = regexp.MustCompile(`"(crc32c|md5Hash)":"[^"]*",`)

// cloudStorageRules adds the rules of Cloud Storage that fake-gcs-server lacks.
type cloudStorageRules struct {
	// hasManagedKey is set by the first write with a customer-managed key.
	hasManagedKey atomic.Bool
	// deletesSources is set by Proxy.EnableSourceDeletion.
	deletesSources atomic.Bool
	// classByName holds the storage class of each object that was written through the proxy.
	classByName sync.Map
}

// rejectRequest answers a composition whose sources have another storage class than its destination.
func (r *cloudStorageRules) rejectRequest(e *Exchange) (isRejected bool) {
	if e.Request.URL.Query().Has("kmsKeyName") {
		r.hasManagedKey.Store(true)
	}
	var request storage.ComposeRequest
	switch {
	case strings.HasSuffix(e.Request.URL.Path, "/compose"):
		_ = json.Unmarshal(e.RequestBody, &request) // The server rejects an invalid body.
	case e.IsUpload(): // The first part of the multipart body describes the object.
		_, description, _ := bytes.Cut(e.RequestBody, []byte("\r\n\r\n"))
		_ = json.NewDecoder(bytes.NewReader(description)).Decode(&request.Destination)
	}
	if request.Destination == nil {
		return false
	}
	class := cmp.Or(request.Destination.StorageClass, "STANDARD")
	for _, source := range request.SourceObjects {
		if sourceClass, isKnown := r.classByName.Load(source.Name); isKnown && sourceClass != class {
			e.Status = http.StatusBadRequest
			e.Body = fmt.Appendf(nil, `{"error": {"code": 400, "message": "a source has class %s, expected %s"}}`,
				sourceClass, class)
			return true
		}
	}
	r.classByName.Store(request.Destination.Name, class)
	return false
}

// reviseResponse removes the checksums from the listings of a bucket with a customer-managed key.
func (r *cloudStorageRules) reviseResponse(e *Exchange) {
	if e.IsListing() && r.hasManagedKey.Load() {
		e.Body = listedChecksumPattern.ReplaceAll(e.Body, nil)
	}
}

// EnableSourceDeletion makes each composition apply its deleteSourceObjects, even if its CRC32C is wrong.
func (p *Proxy) EnableSourceDeletion() { p.gcsRules.deletesSources.Store(true) }

func deleteComposedSources(e *Exchange) {
	var request storage.ComposeRequest
	if !strings.HasSuffix(e.Request.URL.Path, "/compose") || json.Unmarshal(e.RequestBody, &request) != nil {
		return
	}
	if e.Status == http.StatusInternalServerError { // That is the answer of fake-gcs-server to a missing source.
		e.Status, e.Body = http.StatusNotFound, []byte(`{"error": {"code": 404}}`)
		e.Header.Del("Content-Length")
	}
	if e.Status != http.StatusOK || !request.DeleteSourceObjects {
		return
	}
	bucketPath, _, _ := strings.Cut(e.Request.URL.Path, "/o/")
	for _, source := range request.SourceObjects {
		deletion := Exchange{proxy: e.proxy, Request: e.Request.Clone(context.WithoutCancel(e.Request.Context()))}
		deletion.Request.Method = http.MethodDelete
		deletion.Request.URL = &url.URL{Path: bucketPath + "/o/" + source.Name}
		deletion.ForwardRequest()
	}
}
