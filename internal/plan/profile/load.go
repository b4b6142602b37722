package profile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// loader accumulates the rows of a profile and checks the references between them.
type loader struct {
	openFile    fileOpener
	regions     []Region
	links       []Link
	tariff      Tariff
	regionNames map[string]bool
	linkKeys    map[LinkKey]bool
}

// Load reads and validates the profile in directory. An error names the file, the line and the cause.
func Load(directory string) (*Profile, error) {
	return loadFiles(directory, func(path string) (io.ReadCloser, error) { return os.Open(path) })
}

// LoadRegions returns a profile with only the regions of the one in directory. Load spends nearly all its time on links.
func LoadRegions(directory string) (*Profile, error) {
	l := &loader{regionNames: map[string]bool{}}
	openFile := func(path string) (io.ReadCloser, error) { return os.Open(path) }
	if err := readTable(
		openFile,
		filepath.Join(directory, regionsFile),
		(*regionRow).bindColumns,
		l.addRegion,
	); err != nil {
		return nil, fmt.Errorf("load profile: %w", err)
	}
	return New(l.regions, nil, Tariff{}), nil
}

// LoadOrBuiltin is Load, except that an empty directory name selects Builtin.
func LoadOrBuiltin(directory string) (*Profile, error) {
	if directory == "" {
		return Builtin(), nil
	}
	return Load(directory)
}

// ParseFiles is the inverse of Profile.FormatFiles.
func ParseFiles(files map[string][]byte) (*Profile, error) {
	return loadFiles("", func(name string) (io.ReadCloser, error) {
		if content, exists := files[name]; exists {
			return io.NopCloser(bytes.NewReader(content)), nil
		}
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	})
}

func loadFiles(directory string, openFile fileOpener) (*Profile, error) {
	l := &loader{
		openFile: openFile,
		tariff: Tariff{
			Schedules: map[string][]Tier{}, ResetsOnAnyDay: map[string]bool{}, MonthToDate: map[TierPool]units.Bytes{},
		},
		regionNames: map[string]bool{},
		linkKeys:    map[LinkKey]bool{},
	}
	if err := l.readFiles(directory); err != nil {
		return nil, fmt.Errorf("load profile: %w", err)
	}
	return New(l.regions, l.links, l.tariff), nil
}

func (l *loader) readFiles(directory string) error {
	regionsPath := filepath.Join(directory, regionsFile)
	if err := readTable(l.openFile, regionsPath, (*regionRow).bindColumns, l.addRegion); err != nil {
		return err
	}
	if len(l.regions) == 0 {
		return fmt.Errorf("%s: the file defines no region", regionsPath)
	}
	if err := readTable(l.openFile, filepath.Join(directory, tiersFile), (*tierRow).bindColumns, l.addTier); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := readTable(l.openFile, filepath.Join(directory, usageFile), (*usageRow).bindColumns,
		l.addUsage); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := readTable(l.openFile, filepath.Join(directory, vmTypesFile), (*vmTypeRow).bindColumns, l.addVMType)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return readTable(l.openFile, filepath.Join(directory, linksFile), (*linkRow).bindColumns, l.addLink)
}

func (l *loader) addRegion(row regionRow) error {
	switch {
	case row.Name == ControlRegion:
		return fmt.Errorf("region name %q is reserved for the coordinators", row.Name)
	case l.regionNames[row.Name]:
		return fmt.Errorf("duplicate region %q", row.Name)
	case row.MTU != 0 && row.MTU < minMTU:
		return fmt.Errorf("mtu is %d, expected %d to %d", row.MTU, minMTU, maxMTU)
	case len(l.regions) == MaxRegions:
		return fmt.Errorf("the profile exceeds the limit of %d regions", MaxRegions)
	}
	for index := range l.regions {
		if other := &l.regions[index]; other.Provider == row.Provider && other.ProviderMaxVMs != row.ProviderMaxVMs {
			return fmt.Errorf("provider_max_vms is %d, but %s of the same provider has %d",
				row.ProviderMaxVMs, other.Name, other.ProviderMaxVMs)
		}
	}
	row.InRegionPrice = row.unit.convertPrice(row.InRegionPrice)
	l.regionNames[row.Name] = true
	l.regions = append(l.regions, row.Region)
	return nil
}

func (l *loader) addTier(row tierRow) error {
	tier := Tier{From: row.unit.convertVolume(row.From), Price: row.unit.convertPrice(row.Price)}
	tiers := l.tariff.Schedules[row.schedule]
	switch {
	case len(tiers) == 0 && tier.From != 0:
		return fmt.Errorf("the first tier of schedule %q must have from_gb 0", row.schedule)
	case len(tiers) > 0 && tier.From <= tiers[len(tiers)-1].From:
		return fmt.Errorf("from_gb must increase within schedule %q", row.schedule)
	}
	l.tariff.Schedules[row.schedule] = append(tiers, tier)
	if !row.isCalendarMonth {
		l.tariff.ResetsOnAnyDay[row.schedule] = true
	}
	return nil
}

func (l *loader) addUsage(row usageRow) error {
	if _, ok := l.tariff.MonthToDate[row.TierPool]; ok {
		return fmt.Errorf("duplicate usage of schedule %q in region %q", row.Schedule, row.Region)
	}
	if row.month != "" && l.tariff.Month != "" && row.month != l.tariff.Month {
		return fmt.Errorf("month is %s, but an earlier row has %s", row.month, l.tariff.Month)
	}
	l.tariff.Month = cmp.Or(row.month, l.tariff.Month)
	l.tariff.MonthToDate[row.TierPool] = row.unit.convertVolume(row.volume)
	return cmp.Or(l.checkRegion(row.Region), l.checkSchedule(row.Schedule))
}

func (l *loader) addLink(row linkRow) error {
	if err := cmp.Or(l.checkRegion(row.Src), l.checkRegion(row.Dst),
		l.checkSchedule(row.TierSchedule), l.checkSchedule(row.DefaultClassSchedule)); err != nil {
		return err
	}
	switch {
	case row.Src == row.Dst:
		return fmt.Errorf("src and dst are both %q; use in_region_usd_per_gb in %s for traffic inside a region",
			row.Src, regionsFile)
	case l.linkKeys[row.LinkKey]:
		return fmt.Errorf("duplicate link %v", row.LinkKey)
	}
	row.Price = row.unit.convertPrice(row.Price)
	l.linkKeys[row.LinkKey] = true
	l.links = append(l.links, row.Link)
	return nil
}

func (l *loader) checkRegion(name string) error {
	if l.regionNames[name] {
		return nil
	}
	_, err := New(l.regions, nil, Tariff{}).LookupRegion(name)
	return err
}

func (l *loader) checkSchedule(name string) error {
	if name != "" && l.tariff.Schedules[name] == nil {
		return fmt.Errorf("tier_schedule %q is not defined in %s", name, tiersFile)
	}
	return nil
}
