package model

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/model/history"
)

const (
	workBucket   = "work"
	workStoreURL = "s3://" + workBucket + "/cluster"
	relayRegion  = "aws:relay"
)

// regionsByBucket gives B and C one region, so that one gateway has several roles.
var regionsByBucket = assignRegions()

func assignRegions() map[string]string {
	regions := map[string]string{"A": "aws:east", "B": "aws:west", "C": "aws:west", "G": "gcp:north", "H": "gcp:south"}
	regions[history.DirectoryBucket] = regions["A"]
	for index, name := range history.PartnerBuckets {
		regions[name] = regions[[]string{"G", "H"}[index%2]]
	}
	return regions
}

var countriesByRegion = map[string]string{
	"aws:east": "US", "aws:west": "US", relayRegion: history.RelayCountry, "gcp:north": "FI",
	"gcp:south": history.RelayedCountry,
}

// networkProfile reaches the region of H only through a relay.
var networkProfile = buildProfile()

func buildProfile() *profile.Profile {
	var regions []profile.Region
	var links []profile.Link
	names := []string{"aws:east", "aws:west", relayRegion, "gcp:north", "gcp:south"}
	for _, name := range names {
		regions = append(regions, profile.Region{
			Name:       name,
			Provider:   name[:3],
			Country:    countriesByRegion[name],
			MaxVMs:     2,
			VMEgress:   0.1,
			VMIngress:  0.1,
			VMPrice:    0.2,
			VMBootTime: 200 * time.Millisecond,
			StoreRead:  profile.StoreAccess{USDPerThousandRequests: 0.0004},
			StoreWrite: profile.StoreAccess{USDPerThousandRequests: 0.005},
		})
		for _, other := range names {
			link := profile.Link{
				LinkKey: profile.LinkKey{Src: name, Dst: other}, RatePerVM: 0.1, Price: units.USDPerGB(0.05),
				RTT: 20 * time.Millisecond,
			}
			if name != other && (other != regionsByBucket["H"] || name == relayRegion) {
				links = append(links, link)
			}
		}
	}
	return profile.New(regions, links, profile.Tariff{})
}
