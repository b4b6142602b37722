package azure

// HasStatedRegion implements bucket.RegionStater.
func (c *client) HasStatedRegion() bool { return c.statedRegion != "" }
