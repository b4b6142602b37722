package store

// A KeyRange is the keys in (StartAfter, LastKey], in byte order. The zero value is all keys.
type KeyRange struct {
	StartAfter string
	// LastKey is empty if the range has no upper bound.
	LastKey string
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key string) bool { return key > r.StartAfter && !r.EndsBefore(key) }

// EndsBefore reports whether key follows LastKey.
func (r KeyRange) EndsBefore(key string) bool { return r.LastKey != "" && key > r.LastKey }
