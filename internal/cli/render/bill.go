package render

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// BillDocument is a bill whose links, VMs, requests and forfeited grants add up to the total.
// Retries are a part of the links.
type BillDocument struct {
	TotalUSD     float64              `json:"total_usd"`
	Links        []linkChargeDocument `json:"links"`
	VMs          []vmChargeDocument   `json:"vms"`
	RequestCount int64                `json:"request_count"`
	RequestsUSD  float64              `json:"requests_usd"`
	ForfeitedUSD float64              `json:"forfeited_usd"`
	RetryBytes   int64                `json:"retry_bytes"`
	RetryUSD     float64              `json:"retry_usd"`
}

type linkChargeDocument struct {
	Src   string  `json:"src"`
	Dst   string  `json:"dst"`
	Bytes int64   `json:"bytes"`
	USD   float64 `json:"usd"`
	// These three add up to Bytes.
	PayloadBytes       int64 `json:"payload_bytes"`
	HeaderBytes        int64 `json:"header_bytes"`
	RetransmittedBytes int64 `json:"retransmitted_bytes"`
}

func countPayloadBytes(charge *hopcopyv1.LinkCharge) int64 {
	return charge.GetBytes() - charge.GetHeaderBytes() - charge.GetRetransmittedBytes()
}

// printLinkShare prints the sum of countBytes over the link charges, and its share of their cost.
func printLinkShare(
	output io.Writer, label string, bill *hopcopyv1.Bill, countBytes func(*hopcopyv1.LinkCharge) int64,
) {
	var size units.Bytes
	var cost units.Money
	for _, charge := range bill.GetLinks() {
		size += units.Bytes(countBytes(charge))
		cost += units.Money(charge.GetNanodollars()).Scale(float64(countBytes(charge)) / float64(max(charge.GetBytes(), 1)))
	}
	fmt.Fprintf(output, "%s, included in the links\t%v\t%v\n", label, size, cost)
}

type vmChargeDocument struct {
	Region  string  `json:"region"`
	Seconds float64 `json:"seconds"`
	USD     float64 `json:"usd"`
}

// BuildBillDocument converts the bill of job.
func BuildBillDocument(job *hopcopyv1.Job) BillDocument {
	bill := job.GetBill()
	document := BillDocument{
		TotalUSD: units.Money(job.GetSpentNanodollars()).USD(), Links: []linkChargeDocument{}, VMs: []vmChargeDocument{},
		RequestCount: bill.GetRequestCount(), RequestsUSD: units.Money(bill.GetRequestNanodollars()).USD(),
		ForfeitedUSD: units.Money(bill.GetForfeitedNanodollars()).USD(),
		RetryBytes:   job.GetBytesResent(), RetryUSD: units.Money(bill.GetRetryNanodollars()).USD(),
	}
	for _, charge := range bill.GetLinks() {
		document.Links = append(document.Links, linkChargeDocument{
			Src: charge.GetLink().GetSrc(), Dst: charge.GetLink().GetDst(),
			Bytes: charge.GetBytes(), USD: units.Money(charge.GetNanodollars()).USD(),
			PayloadBytes: countPayloadBytes(charge), HeaderBytes: charge.GetHeaderBytes(),
			RetransmittedBytes: charge.GetRetransmittedBytes(),
		})
	}
	for _, charge := range bill.GetVms() {
		document.VMs = append(document.VMs,
			vmChargeDocument{charge.GetRegion(), charge.GetSeconds(), units.Money(charge.GetNanodollars()).USD()})
	}
	return document
}

// printLinkCharges prints each link, or of many the most expensive ones and the sum of the others.
func printLinkCharges(output io.Writer, charges []*hopcopyv1.LinkCharge) {
	const maxLinkCount = 50
	if len(charges) > maxLinkCount {
		charges = slices.SortedStableFunc(slices.Values(charges), func(a, b *hopcopyv1.LinkCharge) int {
			return cmp.Compare(b.GetNanodollars(), a.GetNanodollars())
		})
	}
	var otherBytes units.Bytes
	var otherCost units.Money
	for index, charge := range charges {
		size, cost := units.Bytes(charge.GetBytes()), units.Money(charge.GetNanodollars())
		if index < maxLinkCount {
			fmt.Fprintf(output, "Link %s -> %s\t%v\t%v\n", charge.GetLink().GetSrc(), charge.GetLink().GetDst(), size, cost)
		} else {
			otherBytes, otherCost = otherBytes+size, otherCost+cost
		}
	}
	if otherCount := len(charges) - maxLinkCount; otherCount > 0 {
		fmt.Fprintf(output, "Other links (%d; see --json)\t%v\t%v\n", otherCount, otherBytes, otherCost)
	}
}

// PrintBill prints the itemized bill of job.
func PrintBill(output io.Writer, job *hopcopyv1.Job) {
	bill := job.GetBill()
	fmt.Fprintln(output, "ITEM\tQUANTITY\tCOST")
	if bill == nil {
		printShares(output, job)
		fmt.Fprintf(output, "Total\t\t%v\n", units.Money(job.GetSpentNanodollars()))
		return
	}
	printLinkCharges(output, bill.GetLinks())
	for _, charge := range bill.GetVms() {
		if strings.HasPrefix(charge.GetRegion(), "coordinator-") {
			fmt.Fprintf(output, "Rented %s\tprepaid\t%v\n", charge.GetRegion(), units.Money(charge.GetNanodollars()))
			continue
		}
		fmt.Fprintf(output, "VMs in %s\t%s\t%v\n",
			charge.GetRegion(), FormatSeconds(charge.GetSeconds()), units.Money(charge.GetNanodollars()))
	}
	fmt.Fprintf(output, "Store requests\t%d\t%v\n", bill.GetRequestCount(), units.Money(bill.GetRequestNanodollars()))
	fmt.Fprintf(output, "Prepaid and never reported\t\t%v\n", units.Money(bill.GetForfeitedNanodollars()))
	fmt.Fprintf(output, "Total\t\t%v\n", units.Money(job.GetSpentNanodollars()))
	printLinkShare(output, "Payload", bill, countPayloadBytes)
	printLinkShare(output, "Packet headers", bill, (*hopcopyv1.LinkCharge).GetHeaderBytes)
	printLinkShare(output, "TCP retransmissions", bill, (*hopcopyv1.LinkCharge).GetRetransmittedBytes)
	fmt.Fprintf(output, "Retries, included in the links\t%v\t%v\n",
		units.Bytes(job.GetBytesResent()), units.Money(bill.GetRetryNanodollars()))
	if len(job.GetSpec().GetDestinations()) > 1 {
		printShares(output, job)
	}
}

func printShares(output io.Writer, job *hopcopyv1.Job) {
	for index, share := range job.DivideCost(job.GetSpentNanodollars()) {
		location := job.GetSpec().GetDestinations()[index]
		fmt.Fprintf(
			output,
			"Share of %s\t\t%v\n",
			cmp.Or(location.GetPartner(), FormatLocation(location)),
			units.Money(share),
		)
	}
}
