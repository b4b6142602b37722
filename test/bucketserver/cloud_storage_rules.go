package bucketserver

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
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
