package chunk

import (
	"io/fs"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/units"
)

// EncodeUpload returns the form in which a call refers to upload.
func EncodeUpload(upload store.Upload) *hopcopyv1.UploadReference {
	object := upload.Source
	return &hopcopyv1.UploadReference{
		Key: []byte(object.Key), Size: int64(object.Size), Version: []byte(object.Version), Mode: uint32(object.Mode),
		MtimeSeconds: object.ModTime.Unix(), MtimeNanos: int32(object.ModTime.Nanosecond()),
		PartSize: int64(upload.PartSize), ParentModes: []byte(object.ParentModes),
	}
}

// DecodeUpload is the inverse of EncodeUpload.
func DecodeUpload(reference *hopcopyv1.UploadReference) store.Upload {
	return store.Upload{
		Source: store.Object{
			Key:         string(reference.GetKey()),
			Size:        units.Bytes(reference.GetSize()),
			Version:     store.Version(reference.GetVersion()),
			Mode:        fs.FileMode(reference.GetMode()),
			ModTime:     time.Unix(reference.GetMtimeSeconds(), int64(reference.GetMtimeNanos())),
			ParentModes: store.DirectoryModes(reference.GetParentModes()),
		},
		PartSize: units.Bytes(reference.GetPartSize()),
	}
}
