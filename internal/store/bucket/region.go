package bucket

// A RegionStater is a Client whose LocateBucket may return what the user has stated.
type RegionStater interface {
	HasStatedRegion() bool
}

// IsRegionConfirmed reports whether the provider has named the bucket's region.
func (s *Store) IsRegionConfirmed() bool {
	stater, mayState := s.root.client.(RegionStater)
	return s.region != "" && (!mayState || !stater.HasStatedRegion())
}
