package profile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
)

// Save writes the profile to directory in the form that Load reads. Each file is replaced atomically.
func (p *Profile) Save(directory string) error {
	regions := make([]regionRow, len(p.Regions))
	for index, region := range p.Regions {
		regions[index].Region = region
	}
	links := make([]linkRow, len(p.Links))
	for index, link := range p.Links {
		links[index].Link = link
	}
	var tiers []tierRow
	for _, schedule := range slices.Sorted(maps.Keys(p.Tariff.Schedules)) {
		for _, tier := range p.Tariff.Schedules[schedule] {
			tiers = append(tiers, tierRow{Tier: tier, schedule: schedule})
		}
	}
	var usage []usageRow
	for pool, volume := range p.Tariff.MonthToDate {
		usage = append(usage, usageRow{TierPool: pool, volume: volume})
	}
	slices.SortFunc(usage, func(a, b usageRow) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Schedule, b.Schedule))
	})
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("save profile: %w", err)
	}
	return errors.Join(
		writeTable(filepath.Join(directory, regionsFile), (*regionRow).bindColumns, regions),
		writeTable(filepath.Join(directory, tiersFile), (*tierRow).bindColumns, tiers),
		writeTable(filepath.Join(directory, usageFile), (*usageRow).bindColumns, usage),
		writeTable(filepath.Join(directory, linksFile), (*linkRow).bindColumns, links),
	)
}

func writeTable[Row any](path string, bindColumns func(*Row) []column, rows []Row) error {
	content, err := formatTable(bindColumns, rows)
	if err == nil {
		err = renameio.WriteFile(path, content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("save profile: %w", err)
	}
	return nil
}
