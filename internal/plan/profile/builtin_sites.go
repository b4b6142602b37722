package profile

import (
	"math"
	"strings"
)

const earthRadiusKilometers = 6371

type continent int

const (
	northAmerica continent = iota
	europe
	asia
	oceania
	southAmerica
	africa
	continentCount
)

// site is the approximate location of a region, in degrees. Its continent selects its prices.
type site struct {
	name, country       string
	continent           continent
	latitude, longitude float64
}

var builtinSites = []site{
	{"aws:us-east-1", "US", northAmerica, 39.0, -77.5},
	{"aws:us-east-2", "US", northAmerica, 40.0, -83.0},
	{"aws:us-west-1", "US", northAmerica, 37.4, -121.9},
	{"aws:us-west-2", "US", northAmerica, 45.8, -119.7},
	{"aws:eu-west-1", "IE", europe, 53.3, -6.3},
	{"aws:eu-central-1", "DE", europe, 50.1, 8.7},
	{"aws:eu-north-1", "SE", europe, 59.3, 18.1},
	{"aws:ap-northeast-1", "JP", asia, 35.7, 139.7},
	{"aws:ap-northeast-2", "KR", asia, 37.6, 127.0},
	{"aws:ap-south-1", "IN", asia, 19.1, 72.9},
	{"aws:ap-southeast-1", "SG", asia, 1.4, 103.8},
	{"aws:ap-southeast-2", "AU", oceania, -33.9, 151.2},
	{"aws:sa-east-1", "BR", southAmerica, -23.5, -46.6},
	{"aws:af-south-1", "ZA", africa, -33.9, 18.4},
	{"gcp:us-central1", "US", northAmerica, 41.3, -95.9},
	{"gcp:us-east1", "US", northAmerica, 33.2, -80.0},
	{"gcp:us-east4", "US", northAmerica, 39.0, -77.5},
	{"gcp:us-west1", "US", northAmerica, 45.6, -121.2},
	{"gcp:europe-west1", "BE", europe, 50.5, 3.8},
	{"gcp:europe-west2", "GB", europe, 51.5, -0.1},
	{"gcp:europe-north1", "FI", europe, 60.6, 27.2},
	{"gcp:asia-east1", "TW", asia, 24.1, 120.5},
	{"gcp:asia-northeast1", "JP", asia, 35.7, 139.7},
	{"gcp:asia-south1", "IN", asia, 19.1, 72.9},
	{"gcp:asia-southeast1", "SG", asia, 1.4, 103.8},
	{"gcp:australia-southeast1", "AU", oceania, -33.9, 151.2},
	{"gcp:southamerica-east1", "BR", southAmerica, -23.5, -46.6},
	{"azure:eastus", "US", northAmerica, 37.4, -79.8},
	{"azure:centralus", "US", northAmerica, 41.6, -93.6},
	{"azure:westus2", "US", northAmerica, 47.2, -119.9},
	{"azure:canadacentral", "CA", northAmerica, 43.7, -79.4},
	{"azure:northeurope", "IE", europe, 53.3, -6.3},
	{"azure:westeurope", "NL", europe, 52.4, 4.9},
	{"azure:japaneast", "JP", asia, 35.7, 139.7},
	{"azure:koreacentral", "KR", asia, 37.6, 127.0},
	{"azure:centralindia", "IN", asia, 18.6, 73.9},
	{"azure:southeastasia", "SG", asia, 1.4, 103.8},
	{"azure:australiaeast", "AU", oceania, -33.9, 151.2},
	{"azure:brazilsouth", "BR", southAmerica, -23.5, -46.6},
	{"azure:southafricanorth", "ZA", africa, -25.7, 28.2},
	{"akamai:us-iad", "US", northAmerica, 39.0, -77.5},
	{"akamai:us-ord", "US", northAmerica, 41.9, -87.6},
	{"akamai:us-sea", "US", northAmerica, 47.6, -122.3},
	{"akamai:us-lax", "US", northAmerica, 34.1, -118.2},
	{"akamai:ca-central", "CA", northAmerica, 43.7, -79.4},
	{"akamai:gb-lon", "GB", europe, 51.5, -0.1},
	{"akamai:nl-ams", "NL", europe, 52.4, 4.9},
	{"akamai:de-fra-2", "DE", europe, 50.1, 8.7},
	{"akamai:se-sto", "SE", europe, 59.3, 18.1},
	{"akamai:jp-tyo-3", "JP", asia, 35.7, 139.7},
	{"akamai:sg-sin-2", "SG", asia, 1.4, 103.8},
	{"akamai:in-bom-2", "IN", asia, 19.1, 72.9},
	{"akamai:ap-southeast", "AU", oceania, -33.9, 151.2},
	{"akamai:br-gru", "BR", southAmerica, -23.5, -46.6},
	{"oci:us-ashburn-1", "US", northAmerica, 39.0, -77.5},
	{"oci:us-chicago-1", "US", northAmerica, 41.9, -87.6},
	{"oci:us-sanjose-1", "US", northAmerica, 37.4, -121.9},
	{"oci:uk-london-1", "GB", europe, 51.5, -0.1},
	{"oci:eu-amsterdam-1", "NL", europe, 52.4, 4.9},
	{"oci:eu-frankfurt-1", "DE", europe, 50.1, 8.7},
	{"oci:ap-tokyo-1", "JP", asia, 35.7, 139.7},
	{"oci:ap-singapore-1", "SG", asia, 1.4, 103.8},
}

func (s site) getProvider() string {
	provider, _, _ := strings.Cut(s.name, ":")
	return provider
}

// computeDistanceKilometers returns the great-circle distance by the spherical law of cosines.
func computeDistanceKilometers(a, b site) float64 {
	const radiansPerDegree = math.Pi / 180
	sinA, cosA := math.Sincos(a.latitude * radiansPerDegree)
	sinB, cosB := math.Sincos(b.latitude * radiansPerDegree)
	cosine := sinA*sinB + cosA*cosB*math.Cos((a.longitude-b.longitude)*radiansPerDegree)
	return earthRadiusKilometers * math.Acos(min(1, cosine))
}
