package bucketserver

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"
)

// An ArchiveTier is a storage class of Amazon S3, or an access tier of Intelligent-Tiering.
type ArchiveTier string

// The tiers, by their names in S3's headers.
const (
	TierGlacier           ArchiveTier = "GLACIER"
	TierDeepArchive       ArchiveTier = "DEEP_ARCHIVE"
	TierFrequentAccess    ArchiveTier = "INTELLIGENT_TIERING"
	TierArchiveAccess     ArchiveTier = "ARCHIVE_ACCESS"
	TierDeepArchiveAccess ArchiveTier = "DEEP_ARCHIVE_ACCESS"
)

func (t ArchiveTier) getClass() string {
	if t == TierGlacier || t == TierDeepArchive {
		return string(t)
	}
	return string(TierFrequentAccess)
}

// A Restore is a request that has started a retrieval, which the provider bills.
type Restore struct {
	Path string
	// Tier is that of the object, and Speed that of the request: Bulk or Standard.
	Tier  ArchiveTier
	Speed string
	Days  int
}

type archivedObject struct {
	tier ArchiveTier
	// restore is nil unless one is in progress.
	restore *Restore
	// expiry is that of a restored copy.
	expiry time.Time
}

func (o *archivedObject) isReadable() bool {
	return o.tier == TierFrequentAccess || time.Now().Before(o.expiry)
}

// An S3Archive is a Proxy handler that adds the offline tiers of Amazon S3, as the API reference describes them.
// A path is /BUCKET/KEY. A restore lasts until CompleteRestores.
type S3Archive struct {
	mutex    sync.Mutex
	objects  map[string]*archivedObject
	restores []Restore
}

// SetTier does what a lifecycle rule would, and removes any restored copy.
func (a *S3Archive) SetTier(path string, tier ArchiveTier) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.objects == nil {
		a.objects = map[string]*archivedObject{}
	}
	a.objects[path] = &archivedObject{tier: tier}
}

// SetRestoredCopy gives an object with a tier a copy that another user has restored.
func (a *S3Archive) SetRestoredCopy(path string, expiry time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.objects[path].expiry = expiry
}

// GetExpiry returns that of an object's restored copy.
func (a *S3Archive) GetExpiry(path string) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.objects[path].expiry
}

// ListRestores returns all retrievals so far.
func (a *S3Archive) ListRestores() []Restore {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return append([]Restore(nil), a.restores...)
}

// CompleteRestores ends those in progress that isSelected accepts.
func (a *S3Archive) CompleteRestores(isSelected func(Restore) bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, object := range a.objects {
		if object.restore == nil || !isSelected(*object.restore) {
			continue
		}
		if object.tier.getClass() == string(TierFrequentAccess) {
			object.tier = TierFrequentAccess
		} else {
			object.expiry = computeExpiry(object.restore.Days)
		}
		object.restore = nil
	}
}

// computeExpiry rounds up to midnight UTC.
func computeExpiry(days int) time.Time {
	return time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, days+1)
}

// HandleExchange answers restores and the reads of offline objects, and adds the tiers to the other responses.
func (a *S3Archive) HandleExchange(e *Exchange) {
	if a.answerRequest(e) {
		return
	}
	e.ForwardRequest()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	object := a.objects[e.Request.URL.Path]
	switch query := e.Request.URL.Query(); {
	case e.Status/100 != 2:
	case e.IsListing():
		e.Body = listedObjectPattern.ReplaceAllFunc(e.Body, func(entry []byte) []byte { return a.reviseEntry(e, entry) })
	case object == nil:
	case e.Request.Method == http.MethodHead || e.IsDownload():
		object.setHeaders(e.Header)
	case e.Request.Method != http.MethodGet && !query.Has("partNumber") && !query.Has("uploads"):
		delete(a.objects, e.Request.URL.Path)
	}
}

func (a *S3Archive) answerRequest(e *Exchange) (isAnswered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	object := a.objects[e.Request.URL.Path]
	sourcePath, _ := url.PathUnescape("/" + e.Request.Header.Get("X-Amz-Copy-Source"))
	switch source := a.objects[sourcePath]; {
	case e.Request.Method == http.MethodPost && e.Request.URL.Query().Has("restore"):
		a.restoreObject(e, object)
	case e.IsDownload() && object != nil && !object.isReadable(), source != nil && !source.isReadable():
		e.RespondWithError(http.StatusForbidden, "InvalidObjectState", "The operation is not valid for the object's tier")
	}
	return e.Status != 0
}

func (a *S3Archive) restoreObject(e *Exchange, object *archivedObject) {
	var request struct {
		Days                 int
		GlacierJobParameters struct{ Tier string }
	}
	err := xml.Unmarshal(e.RequestBody, &request)
	speed := request.GlacierJobParameters.Tier
	switch {
	case object == nil:
		e.RespondWithError(http.StatusForbidden, "InvalidObjectState", "Restore is not allowed for the storage class")
	case err != nil || speed != "Bulk" && speed != "Standard":
		e.RespondWithError(http.StatusBadRequest, "MalformedXML", "expected the tier Bulk or Standard")
	case (request.Days > 0) == (object.tier.getClass() == string(TierFrequentAccess)):
		e.RespondWithError(http.StatusBadRequest, "InvalidArgument", "Days is required, except for Intelligent-Tiering")
	case object.tier == TierFrequentAccess:
		e.RespondWithError(http.StatusForbidden, "ObjectAlreadyInActiveTierError", "This action is not allowed")
	case object.restore != nil:
		e.RespondWithError(http.StatusConflict, "RestoreAlreadyInProgress", "Object restore is already in progress")
	case object.isReadable():
		e.Status, object.expiry = http.StatusOK, computeExpiry(request.Days)
	default:
		e.Status, object.restore = http.StatusAccepted, &Restore{e.Request.URL.Path, object.tier, speed, request.Days}
		a.restores = append(a.restores, *object.restore)
	}
}

func (o *archivedObject) setHeaders(header http.Header) {
	header.Set("X-Amz-Storage-Class", o.tier.getClass())
	if strings.HasSuffix(string(o.tier), "_ACCESS") {
		header.Set("X-Amz-Archive-Status", string(o.tier))
	}
	if o.restore != nil {
		header.Set("X-Amz-Restore", `ongoing-request="true"`)
	} else if time.Now().Before(o.expiry) {
		header.Set(
			"X-Amz-Restore",
			fmt.Sprintf(`ongoing-request="false", expiry-date=%q`, o.expiry.UTC().Format(http.TimeFormat)),
		)
	}
}

var (
	listedObjectPattern = regexp.MustCompile(`<Contents>.*?</Contents>`)
	listedClassPattern  = regexp.MustCompile(`<StorageClass>\w+</StorageClass>`)
)

// reviseEntry shows the state of a restore only if the listing has asked for it.
func (a *S3Archive) reviseEntry(e *Exchange, entry []byte) []byte {
	var listed struct{ Key string }
	_ = xml.Unmarshal(entry, &listed) // An empty key has no tier.
	if bytes.Contains(e.Body, []byte("<EncodingType>url<")) {
		listed.Key, _ = url.QueryUnescape(listed.Key)
	}
	object := a.objects[strings.TrimSuffix(e.Request.URL.Path, "/")+"/"+listed.Key]
	if object == nil {
		return entry
	}
	elements := "<StorageClass>" + object.tier.getClass() + "</StorageClass>"
	switch {
	case e.Request.Header.Get("X-Amz-Optional-Object-Attributes") != "RestoreStatus":
	case object.restore != nil:
		elements += "<RestoreStatus><IsRestoreInProgress>true</IsRestoreInProgress></RestoreStatus>"
	case time.Now().Before(object.expiry):
		elements += "<RestoreStatus><IsRestoreInProgress>false</IsRestoreInProgress><RestoreExpiryDate>" +
			object.expiry.UTC().Format(time.RFC3339) + "</RestoreExpiryDate></RestoreStatus>"
	}
	return listedClassPattern.ReplaceAllLiteral(entry, []byte(elements))
}
