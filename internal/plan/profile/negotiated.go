package profile

import (
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A priceRow is a negotiated egress price. src and dst are globs of region names.
type priceRow struct {
	src, dst string
	price    units.USDPerGB
	unit     volumeUnit
}

func (r *priceRow) bindColumns(dstPresence presence) []column {
	return []column{
		{"src", required, bindText(&r.src)},
		{"dst", dstPresence, bindText(&r.dst)},
		{"usd_per_gb", required, bindNumber(&r.price, 0, maxPrice)},
		r.unit.bindColumn(),
	}
}

// matchesLink takes an empty dst for the regions of all other providers.
func (r *priceRow) matchesLink(src, dst *Region) bool {
	isSrc, _ := path.Match(strings.ToLower(r.src), strings.ToLower(src.Name))
	isDst, _ := path.Match(strings.ToLower(r.dst), strings.ToLower(dst.Name))
	return isSrc && (isDst || r.dst == "" && src.Provider != dst.Provider)
}

// OverlayPrices returns a copy whose links have the flat prices of the CSV file at pricesPath, unless that is empty.
// The last row that matches a link applies.
func (p *Profile) OverlayPrices(pricesPath string) (*Profile, error) {
	return p.overlayPrices(pricesPath, widening)
}

// OverlayStoredPrices is OverlayPrices that ignores unknown columns in a file without dst, as release 36b45491 did.
func (p *Profile) OverlayStoredPrices(pricesPath string) (*Profile, error) {
	return p.overlayPrices(pricesPath, optional)
}

func (p *Profile) overlayPrices(pricesPath string, dstPresence presence) (*Profile, error) {
	if pricesPath == "" {
		return p, nil
	}
	const maxRowCount = 1000
	links := slices.Clone(p.Links)
	rowCount := 0
	openFile := func(name string) (io.ReadCloser, error) { return os.Open(name) }
	bindColumns := func(row *priceRow) []column { return row.bindColumns(dstPresence) }
	err := readTable(openFile, pricesPath, bindColumns, func(row priceRow) error {
		rowCount++
		if rowCount > maxRowCount {
			return fmt.Errorf("the file exceeds the limit of %d prices; use a profile instead", maxRowCount)
		}
		err := fmt.Errorf("no link matches src %q and dst %q", row.src, row.dst)
		for index := range links {
			link := &links[index]
			if row.matchesLink(&p.Regions[p.regionIndex[link.Src]], &p.Regions[p.regionIndex[link.Dst]]) {
				link.Price = row.unit.convertPrice(row.price)
				link.TierSchedule = ""
				link.DefaultClassSchedule = ""
				err = nil
			}
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("load prices: %w", err)
	}
	return New(p.Regions, links, p.Tariff), nil
}
