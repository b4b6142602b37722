package chunk

import (
	"io/fs"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// EncodeUpload returns the form in which a call refers to upload.
func EncodeUpload(upload store.Upload) *wire.UploadReference {
	object := upload.Source
	return &wire.UploadReference{
		Key: []byte(object.Key), Size: int64(object.Size), Version: []byte(object.Version), Mode: uint32(object.Mode),
		MtimeSeconds: object.ModTime.Unix(), MtimeNanos: int32(object.ModTime.Nanosecond()),
		PartSize: int64(upload.PartSize), ParentModes: []byte(object.ParentModes), Md5: upload.MD5,
	}
}

// DecodeUpload is the inverse of EncodeUpload.
func DecodeUpload(reference *wire.UploadReference) store.Upload {
	return store.Upload{
		Source: store.Object{
			Key:         string(reference.GetKey()),
			Size:        units.Bytes(reference.GetSize()),
			Version:     store.Version(reference.GetVersion()),
			Mode:        fs.FileMode(reference.GetMode()),
			ModTime:     time.Unix(reference.GetMtimeSeconds(), int64(reference.GetMtimeNanos())),
			ParentModes: store.DirectoryModes(reference.GetParentModes()),
		},
		PartSize: units.Bytes(reference.GetPartSize()), MD5: reference.GetMd5(),
	}
}
