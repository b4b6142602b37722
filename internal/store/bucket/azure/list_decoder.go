package azure

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/plainxml"
)

var storageClasses = map[container.AccessTier]store.StorageClass{
	"Cool": store.ClassInfrequent, "Cold": store.ClassCold, "Archive": store.ClassOffline,
}

func setTier(described *bucket.Description, tier container.AccessTier) {
	if described.Class = storageClasses[tier]; described.Class == store.ClassOffline {
		described.Archive = store.ArchiveAzure
	}
}

// A blobPage collects the blobs of one response.
type blobPage struct {
	objects []bucket.Description
	// inferredClass is that of the last blob that has the account's default tier, if hasInferredClass.
	inferredClass    store.StorageClass
	hasInferredClass bool
	isHierarchical   bool
	// timeText is the last Last-Modified that parseTime has seen, and modTime is its value.
	timeText []byte
	modTime  time.Time
}

type listedBlob struct {
	bucket.Description
	isTierInferred, hasResourceType bool
}

func (p *blobPage) addBlob(blob listedBlob) {
	p.objects = bucket.AppendListed(p.objects, blob.Description)
	p.isHierarchical = p.isHierarchical || blob.hasResourceType
	if blob.isTierInferred {
		p.inferredClass, p.hasInferredClass = blob.Class, true
	}
}

// addItems adds the blobs that the SDK has decoded.
func (p *blobPage) addItems(items []*container.BlobItem) {
	for _, item := range items {
		properties := bucket.Dereference(item.Properties)
		name := bucket.Dereference(item.Name)
		described := bucket.DescribeObject(name, properties.ContentLength, properties.ETag, properties.LastModified)
		setTier(&described, bucket.Dereference(properties.AccessTier))
		described.IsDirectory = isDirectoryMarker(item.Metadata)
		p.addBlob(listedBlob{described, bucket.Dereference(properties.AccessTierInferred), properties.ResourceType != nil})
	}
}

// cutPlainBlobs moves the leading plain blobs of response to the page.
func (p *blobPage) cutPlainBlobs(response *http.Response) error {
	return plainxml.CutEntries(response, "Blob", func(content []byte) bool {
		blob := listedBlob{Description: bucket.Description{Size: -1}}
		isPlain := plainxml.VisitChildren(content, func(element plainxml.Element) bool {
			switch string(element.Name) {
			case "Name":
				text, isText := element.GetText(nil)
				blob.Name = string(text)
				return isText
			case "Properties":
				return plainxml.VisitChildren(element.Content, func(property plainxml.Element) bool {
					return p.parseProperty(&blob, property)
				})
			case "Metadata":
				return plainxml.VisitChildren(element.Content, func(entry plainxml.Element) bool {
					return !bytes.EqualFold(entry.Name, []byte(directoryMarkerName)) && entry.IsText()
				})
			}
			return element.IsWellFormed()
		})
		if isPlain {
			p.addBlob(blob)
		}
		return isPlain
	})
}

func (p *blobPage) parseProperty(blob *listedBlob, property plainxml.Element) bool {
	text, isText := property.GetText(nil)
	var err error
	switch string(property.Name) {
	case "Etag":
		blob.Tag = bucket.ParseETag(new(string(text)))
	case "Content-Length":
		var size int64
		size, err = strconv.ParseInt(string(text), 10, 64)
		blob.Size = units.Bytes(size)
	case "Last-Modified":
		blob.ModTime, err = p.parseTime(text)
		blob.Revision = bucket.ConvertModTime(&blob.ModTime)
	case "AccessTier":
		setTier(&blob.Description, container.AccessTier(text))
	case "AccessTierInferred":
		blob.isTierInferred, err = strconv.ParseBool(string(text))
	case "ResourceType":
		blob.hasResourceType = true
	}
	return isText && err == nil
}

func (p *blobPage) parseTime(text []byte) (time.Time, error) {
	if len(text) == 0 || !bytes.Equal(text, p.timeText) {
		modTime, err := time.Parse(http.TimeFormat, string(text))
		if err != nil {
			return time.Time{}, err
		}
		p.timeText, p.modTime = append(p.timeText[:0], text...), modTime
	}
	return p.modTime, nil
}
