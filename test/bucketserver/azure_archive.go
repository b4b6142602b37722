package bucketserver

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
)

// An AzureArchive is a Proxy handler that makes the copy of an archived blob take time, and enforces what Azurite does
// not: Copy Blob needs an online tier and another name. A path is /ACCOUNT/CONTAINER/BLOB. A rehydration lasts until
// CompleteRehydrations. The account has blob versioning, so a deleted blob stays as a previous version.
type AzureArchive struct {
	mutex sync.Mutex
	// sourcesByPendingPath holds the source of each copy in progress.
	sourcesByPendingPath map[string]string
	rehydratedPaths      []string
	// pathsByVersionID holds the previous versions.
	pathsByVersionID map[string]string
	deletionCount    int
}

// CountPreviousVersions returns the number of deleted blobs that the account still bills.
func (a *AzureArchive) CountPreviousVersions() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.pathsByVersionID)
}

// ListRehydrations returns the source of each billed retrieval so far. One that changes its tier ends in "?tier".
func (a *AzureArchive) ListRehydrations() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return append([]string(nil), a.rehydratedPaths...)
}

// CompleteRehydrations ends those in progress whose source isSelected accepts.
func (a *AzureArchive) CompleteRehydrations(isSelected func(sourcePath string) bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for path, sourcePath := range a.sourcesByPendingPath {
		if isSelected(sourcePath) {
			delete(a.sourcesByPendingPath, path)
		}
	}
}

// HandleExchange takes every source of a copy for an archived blob.
func (a *AzureArchive) HandleExchange(e *Exchange) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	request := e.Request
	_, isPending := a.sourcesByPendingPath[request.URL.Path]
	switch {
	case request.Header.Get("X-Ms-Copy-Source") != "" && isPending:
		e.RespondWithError(http.StatusConflict, "PendingCopyOperation", "There is currently a pending copy operation.")
	case request.Header.Get("X-Ms-Copy-Source") != "":
		a.startCopy(e)
	case request.URL.Query().Get("comp") == "tier":
		a.rehydratedPaths = append(a.rehydratedPaths, request.URL.Path+"?tier")
		e.ForwardRequest()
	case e.IsListing() && request.URL.Query().Get("include") == "versions":
		a.listPreviousVersions(e)
	case request.Method == http.MethodDelete && request.URL.Query().Has("versionid"):
		a.deletePreviousVersion(e)
	case isPending && e.IsDownload():
		e.RespondWithError(http.StatusConflict, "BlobBeingRehydrated", "The blob is being rehydrated.")
	default:
		e.ForwardRequest()
		if isPending && request.Method == http.MethodHead {
			e.Header.Set("X-Ms-Access-Tier", "Archive")
			e.Header.Set("X-Ms-Archive-Status", "rehydrate-pending-to-hot")
		} else if request.Method == http.MethodDelete && e.Status == http.StatusAccepted {
			delete(a.sourcesByPendingPath, request.URL.Path)
			a.addPreviousVersion(request.URL.Path)
		}
	}
}

func (a *AzureArchive) addPreviousVersion(path string) {
	if a.pathsByVersionID == nil {
		a.pathsByVersionID = map[string]string{}
	}
	a.deletionCount++
	a.pathsByVersionID[fmt.Sprintf("2020-01-01T00:00:00.%07dZ", a.deletionCount)] = path
}

// listPreviousVersions answers with one version per page.
func (a *AzureArchive) listPreviousVersions(e *Exchange) {
	query := e.Request.URL.Query()
	var entry, nextMarker string
	for _, versionID := range slices.Sorted(maps.Keys(a.pathsByVersionID)) {
		name := strings.TrimPrefix(a.pathsByVersionID[versionID], e.Request.URL.Path+"/")
		if versionID > query.Get("marker") && strings.HasPrefix(name, query.Get("prefix")) {
			entry = fmt.Sprintf("<Blob><Name>%s</Name><VersionId>%s</VersionId></Blob>", name, versionID)
			nextMarker = versionID
			break
		}
	}
	e.Status, e.Body = http.StatusOK, fmt.Appendf(nil,
		"<EnumerationResults><Blobs>%s</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", entry, nextMarker)
}

func (a *AzureArchive) deletePreviousVersion(e *Exchange) {
	versionID := e.Request.URL.Query().Get("versionid")
	if a.pathsByVersionID[versionID] != e.Request.URL.Path {
		e.RespondWithError(http.StatusNotFound, "BlobNotFound", "The specified blob does not exist.")
		return
	}
	delete(a.pathsByVersionID, versionID)
	e.Status = http.StatusAccepted
}

func (a *AzureArchive) startCopy(e *Exchange) {
	source, err := url.Parse(e.Request.Header.Get("X-Ms-Copy-Source"))
	tier := e.Request.Header.Get("X-Ms-Access-Tier")
	if err != nil || source.Path == e.Request.URL.Path || tier == "" || strings.EqualFold(tier, "Archive") {
		e.RespondWithError(http.StatusConflict, "BlobArchived", "This operation is not permitted on an archived blob.")
		return
	}
	source.Host = e.proxy.upstream.Address
	e.Request.Header.Set("X-Ms-Copy-Source", source.String())
	if e.ForwardRequest(); e.Status != http.StatusAccepted {
		return
	}
	if a.sourcesByPendingPath == nil {
		a.sourcesByPendingPath = map[string]string{}
	}
	a.sourcesByPendingPath[e.Request.URL.Path] = source.Path
	a.rehydratedPaths = append(a.rehydratedPaths, source.Path)
}
