package hopcopyv1

// AddWritten returns the sum of x and other, either of which may be nil.
func (x *WrittenObjects) AddWritten(other *WrittenObjects) *WrittenObjects {
	return &WrittenObjects{
		ObjectsNew:      x.GetObjectsNew() + other.GetObjectsNew(),
		ObjectsReplaced: x.GetObjectsReplaced() + other.GetObjectsReplaced(),
		ObjectsReused:   x.GetObjectsReused() + other.GetObjectsReused(),
		BytesReused:     x.GetBytesReused() + other.GetBytesReused(),
	}
}
