package store

import (
	"cmp"
	"mime"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// UserMetadataPrefix starts the name of each attribute that is no standard header.
	UserMetadataPrefix = "-"
	// ModTimeAttribute is the user metadata "mtime", in which rclone and s3fs keep a file's modification time.
	ModTimeAttribute       = "-mtime"
	gsutilModTimeAttribute = "-goog-reserved-file-mtime"
	// UploadTimeAttribute replaces a ModTimeAttribute that a job has added: the time at which an original without one was
	// uploaded. It is no difference between two objects.
	UploadTimeAttribute = "u"
	// MD5Attribute is the user metadata in which rclone keeps the MD5 of an upload of several parts.
	MD5Attribute = "-md5chksum"
	// ContentTypeAttribute is Content-Type.
	ContentTypeAttribute = "t"
	// DispositionAttribute is Content-Disposition.
	DispositionAttribute = "d"
	// CacheControlAttribute is Cache-Control.
	CacheControlAttribute = "c"
)

// ParseModTime reads decimal seconds or RFC 3339, whichever convention the object's writer had.
func (a Attributes) ParseModTime() (_ time.Time, isValid bool) {
	return parseTime(cmp.Or(a[ModTimeAttribute], a[gsutilModTimeAttribute]))
}

func parseTime(text string) (_ time.Time, isValid bool) {
	if text == "" {
		return time.Time{}, false
	}
	if strings.Trim(text, "-.0123456789") == "" {
		return parseUnixSeconds(text)
	}
	modTime, err := time.Parse(time.RFC3339, text)
	return modTime.UTC(), err == nil
}

// parseUnixSeconds accepts the years of RFC 3339, which exceed the range of a time.Duration.
func parseUnixSeconds(text string) (_ time.Time, isValid bool) {
	const minSeconds, maxSeconds = -62167219200, 253402300799
	whole, fraction, _ := strings.Cut(text, ".")
	sign := whole[:len(whole)-len(strings.TrimPrefix(whole, "-"))]
	seconds, err := strconv.ParseInt(sign+"0"+whole[len(sign):], 10, 64)
	remainder, fractionErr := time.ParseDuration(sign + "0." + fraction + "s")
	if err != nil || fractionErr != nil || whole == sign && fraction == "" ||
		seconds < minSeconds || seconds > maxSeconds {
		return time.Time{}, false
	}
	return time.Unix(seconds, int64(remainder)).UTC(), true
}

// RestoreModTime replaces the time of an object's upload with that of its file or its original, if the attributes
// have it.
func (a Attributes) RestoreModTime(object *Object) {
	if modTime, isValid := a.ParseModTime(); isValid {
		object.ModTime = modTime
	} else if uploadTime, isValid := parseTime(a[UploadTimeAttribute]); isValid {
		object.ModTime = uploadTime
	}
}

// CacheControlOmitter is implemented by a Store that may not report the Cache-Control of its objects.
type CacheControlOmitter interface{ OmitsCacheControl() bool }

// EncodeHeaderValue returns a value that is not printable ASCII in the form of RFC 2047, as S3 does. The file name of a
// Content-Disposition gets that of RFC 6266 instead. The result has no tab, on whose signature servers disagree.
// In a standard header, a tab is whitespace and becomes a space.
func EncodeHeaderValue(attribute, value string) string {
	value = strings.Trim(value, " \t")
	if !strings.HasPrefix(attribute, UserMetadataPrefix) {
		value = strings.ReplaceAll(value, "\t", " ")
	}
	encoded := mime.QEncoding.Encode("UTF-8", value)
	if strings.Contains(encoded, "\t") { // Package mime encodes no value for a tab alone, but does so for a NUL.
		return strings.ReplaceAll(mime.QEncoding.Encode("UTF-8", strings.ReplaceAll(value, "\t", "\x00")), "=00", "=09")
	}
	if encoded == value || attribute != DispositionAttribute {
		return encoded
	}
	dispositionType, parameters, err := mime.ParseMediaType(value)
	if err != nil {
		return encoded
	}
	return cmp.Or(mime.FormatMediaType(dispositionType, parameters), encoded)
}

// normalizeValue is EncodeHeaderValue, except that a tab alone causes no encoding. Receipts store hashes of this form.
func normalizeValue(attribute, value string) string {
	encoded := EncodeHeaderValue(attribute, value)
	if strings.Contains(encoded, "=09") {
		if decoded, err := new(mime.WordDecoder).DecodeHeader(encoded); err == nil {
			return mime.QEncoding.Encode("UTF-8", decoded)
		}
	}
	return encoded
}

// ComputeHash returns zero for a file. It ignores the content types that providers give to an object without one,
// and the differences between their encodings.
func (a Attributes) ComputeHash() uint64 {
	if a == nil {
		return 0
	}
	var sum uint64
	modTime, hasModTime := a.ParseModTime()
	if hasModTime {
		sum = xxhash.Sum64String(modTime.String())
	}
	for name, value := range a {
		isDefault := name == ContentTypeAttribute && isDefaultContentType(value)
		if !isDefault && name != UploadTimeAttribute && (name != ModTimeAttribute || !hasModTime) {
			sum += xxhash.Sum64String(name + "\x00" + normalizeValue(name, value))
		}
	}
	return sum | 1
}

// MaxAttributeBytes is S3's limit on the attributes of an object, which a copy keeps in every bucket.
const MaxAttributeBytes = 2048

// MayDisplaceProvenance reports whether a copy with these attributes may have no room for the evidence of its writer.
func (a Attributes) MayDisplaceProvenance() bool {
	const maxProvenanceBytes = 256
	totalBytes := 0
	for name, value := range a {
		totalBytes += len(name) + len(EncodeHeaderValue(name, value))
	}
	return totalBytes > MaxAttributeBytes-maxProvenanceBytes
}

// GuessContentType returns the media type that the copy of a file gets, or "".
func GuessContentType(key string) string {
	mediaType, _, _ := strings.Cut(mime.TypeByExtension(path.Ext(key)), ";")
	return mediaType
}

// MatchesFileUpload reports whether the attributes are only those that hopcopy or rclone gives to a file's copy at key.
func (a Attributes) MatchesFileUpload(key string) bool {
	for name, value := range a {
		mediaType, _, _ := strings.Cut(value, ";")
		isGuessed := name == ContentTypeAttribute && (mediaType == GuessContentType(key) || isDefaultContentType(value))
		if !isGuessed && name != ModTimeAttribute && name != UploadTimeAttribute && name != MD5Attribute {
			return false
		}
	}
	return true
}

func isDefaultContentType(value string) bool {
	return value == "application/octet-stream" || value == "binary/octet-stream"
}

// HashForCopy returns the ComputeHash of a copy in a bucket of source, which has these attributes. It returns zero if
// source is a file, because the attributes of its copy are then no part of the content.
func (a Attributes) HashForCopy(source Object) uint64 {
	if source.Mode != 0 {
		return 0
	}
	return a.ComputeHash() | 1
}
