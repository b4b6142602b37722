package profile

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	regionsHeader = "region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour\n"
	sampleRegions = regionsHeader + "a,aws,8,10,16,1.536\nb,gcp,4,7,16,1.5\nc,gcp,0,7,16,0\n"
	linksHeader   = "src,dst,gbps_per_vm,usd_per_gb,rtt_ms,tier_schedule,unit\n"
	tiersHeader   = "tier_schedule,from_gb,usd_per_gb\n"
)

// loadSample loads a profile in which a -> b and a -> c share tiers, with the given files replaced.
func loadSample(t *testing.T, replacements map[string]string) (*Profile, error) {
	files := map[string]string{
		regionsFile: sampleRegions,
		linksFile:   linksHeader + "a,b,2.5,0.1,100,internet\na,c,1,0.1,,internet\nb,a,1,0.12,,,GiB\n",
		tiersFile:   tiersHeader + "internet,0,0.1\ninternet,10,0.08\ninternet,50,0.05\n",
		usageFile:   "region,tier_schedule,month_to_date_gb\na,internet,30\n",
	}
	maps.Copy(files, replacements)
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return Load(directory)
}

func TestLoadReadsSpreadsheetFormats(t *testing.T) {
	expected, err := loadSample(t, nil)
	require.NoError(t, err)
	require.Equal(t, Region{Name: "a", Provider: "aws", MaxVMs: 8, VMEgress: 10, VMIngress: 16, VMPrice: 1.536},
		expected.Regions[0])
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).
		NewEncoder().
		String(strings.ReplaceAll(sampleRegions, ",", "\t"))
	require.NoError(t, err)
	for name, content := range map[string]string{
		"BOM and CRLF":          "\ufeff" + strings.ReplaceAll(sampleRegions, "\n", "\r\n"),
		"column of notes":       strings.Replace(sampleRegions, "\n", ",notes,owner,city\n", 1),
		"CR":                    strings.ReplaceAll(sampleRegions, "\n", "\r"),
		"UTF-16 with tabs":      utf16,
		"decimal commas":        "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(sampleRegions),
		"semicolons and points": strings.ReplaceAll(sampleRegions, ",", ";"),
		"title and empty rows":  "Our regions,,,\n\n" + sampleRegions + ",,,,,\n",
		"padding and currency":  strings.NewReplacer(",", " , ", "1.5", "$1.5", "max_vms", "Max VMs").Replace(sampleRegions),
	} {
		actual, err := loadSample(t, map[string]string{regionsFile: content})
		require.NoError(t, err, name)
		require.Equal(t, expected.Regions, actual.Regions, name)
	}
}

func TestLoadErrorNamesFileLineAndCause(t *testing.T) {
	for _, test := range []struct{ file, content, expected string }{
		{regionsFile, "region,provider\n", ":1: the header row lacks required columns: max_vms"},
		{regionsFile, "region," + regionsHeader, ":1: duplicate column region"},
		{regionsFile, regionsHeader, ": the file defines no region"},
		{regionsFile, sampleRegions + "\na,aws,1,1,1,1\n", `:6: duplicate region "a"`},
		{regionsFile, regionsHeader + "control,aws,1,1,1,1\n", `:2: region name "control" is reserved`},
		{regionsFile, regionsHeader + "a=b,aws,1,1,1,1\n", `:2: region is "a=b"`},
		{regionsFile, regionsHeader + "a,aws,1.5,1,1,1\n", `:2: max_vms is "1.5": expected an integer`},
		{regionsFile, regionsHeader + "a,aws,1,1,1,1,536\n", ":2: the row has 7 fields"},
		{regionsFile, regionsHeader + `a,aws,1,1,1,"1,536"`, `:2: vm_usd_per_hour is "1,536": the comma is ambiguous`},
		{
			regionsFile, "usd_per_1000_write," + regionsHeader,
			`:1: unknown column "usd_per_1000_write"; rename it to usd_per_1000_writes`,
		},
		{regionsFile, "VM boot secs," + regionsHeader, `:1: unknown column "vm_boot_secs"; rename it to vm_boot_seconds`},
		{regionsFile, "PUT price," + regionsHeader + "0.005,a,aws,1,1,1,1\n", `:2: unknown column "put_price" holds a number`},
		{linksFile, linksHeader + "a,b,1,0,035\n", `:2: "0,035" is ambiguous`},
		{regionsFile, "provider_max_vms," + regionsHeader + "4,a,aws,1,1,1,1\n,b,aws,1,1,1,1\n", ":3: provider_max_vms is 0"},
		{usageFile, "region,tier_schedule,month_to_date_gb,month\na,internet,1,January\n", `:2: month is "January"`},
		{linksFile, strings.Repeat(",", 1<<20), ":1: a row exceeds the limit"},
		{linksFile, linksHeader + strings.Repeat("\"\n\",,,", 1<<18), ":2: a row exceeds the limit"},
		{linksFile, linksHeader + "a,b,NaN,1\n", `:2: gbps_per_vm is "NaN"`},
		{linksFile, linksHeader + "a,b,1,-1\n", `:2: usd_per_gb is "-1"`},
		{linksFile, linksHeader + "a,b,1\n", ":2: usd_per_gb is empty"},
		{linksFile, linksHeader + "a,x,1,1\n", `:2: unknown region "x"`},
		{linksFile, linksHeader + "a,a,1,1\n", ":2: src and dst are both"},
		{linksFile, linksHeader + "a,b,1,1\na,b,1,1\n", ":3: duplicate link a -> b"},
		{linksFile, linksHeader + "a,b,1,1,,bulk\n", `:2: tier_schedule "bulk" is not defined`},
		{linksFile, linksHeader + "a,\"b,1,1\n", ":2: extraneous or missing"},
		{
			tiersFile, "tier_schedule;from_gb;usd_per_gb\ninternet;0;0,1\ninternet;10.000;0,08\n",
			`:3: from_gb is "10.000": the point is ambiguous`,
		},
		{
			usageFile, "region;tier_schedule;month_to_date_gb\na;internet;20.000\n",
			`:2: month_to_date_gb is "20.000": the point is ambiguous`,
		},
		{tiersFile, tiersHeader + "internet,5,1\n", ":2: the first tier"},
		{tiersFile, tiersHeader + "internet,0,1\ninternet,0,1\n", ":3: from_gb must increase"},
	} {
		_, err := loadSample(t, map[string]string{test.file: test.content})
		require.ErrorContains(t, err, test.file+test.expected)
	}
}

func TestTiersPoolLinksAndStartAtMonthToDateUsage(t *testing.T) {
	loaded, err := loadSample(t, nil)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, loaded.Save(directory))
	p, err := Load(directory)
	require.NoError(t, err)

	volumes := map[LinkKey]units.Bytes{{"a", "b"}: 30 * units.GB, {"a", "c"}: 10 * units.GB, {"b", "a"}: units.GiB}
	costs := p.ComputeEgressCosts(volumes)
	require.InDelta(t, 20*0.08+20*0.05, (costs[LinkKey{"a", "b"}] + costs[LinkKey{"a", "c"}]).USD(), 1e-8)
	require.InDelta(t, 0.12, costs[LinkKey{"b", "a"}].USD(), 1e-8)
	require.Equal(t, units.USDPerGB(0.1), p.CeilingPrice("a", "b"))
	for _, key := range []LinkKey{{"b", "c"}, {"b", ControlRegion}, {ControlRegion, "a"}} {
		require.Equal(t, p.CeilingPrice("b", "a"), p.CeilingPrice(key.Src, key.Dst), key)
	}
}

func TestRegionCosts(t *testing.T) {
	region := Region{
		VMPrice: 60, VMMinimumBilling: time.Minute, InRegionPrice: 1,
		StoreRead: StoreAccess{USDPerThousandRequests: 0.0004}, StoreWrite: StoreAccess{USDPerThousandRequests: 0.005},
	}
	require.Equal(t, units.Dollar, region.ComputeVMCost(time.Second))
	require.Equal(t, 30*units.Dollar, region.ComputeVMCost(30*time.Minute))
	require.Equal(t, units.Money(2*400+3*5000+7), region.ComputeStoreCost(2, 3, 7))
}

func FuzzParseLinks(f *testing.F) {
	f.Add([]byte(linksHeader + "a,b,2.5,0.1,100,internet,GiB\n"))
	f.Add([]byte("title\nsrc;dst;gbps_per_vm;usd_per_gb\na;b;1.234,5;0,09\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		line, err := parseTable(content, (*linkRow).bindColumns, func(row linkRow) error {
			require.True(t, row.RatePerVM > 0 && row.RatePerVM <= maxRate && row.Price >= 0 && row.RTT >= 0)
			return nil
		})
		require.Equal(t, err != nil, line > 0)
	})
}
