package render

import (
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/chart"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

type planDocument struct {
	Feasible        bool              `json:"feasible"`
	ThroughputGbps  float64           `json:"throughput_gbps"`
	DurationSeconds float64           `json:"duration_seconds"`
	CostUSD         float64           `json:"cost_usd"`
	PriorCostUSD    float64           `json:"prior_cost_usd,omitempty"`
	OptimalityGap   float64           `json:"optimality_gap"`
	SolveSeconds    float64           `json:"solve_seconds"`
	Bottleneck      string            `json:"bottleneck"`
	VMs             map[string]int32  `json:"vms"`
	Routes          []routeDocument   `json:"routes"`
	Notes           []string          `json:"notes,omitempty"`
	TranscodedShare float64           `json:"transcoded_share,omitempty"`
	VMTypes         map[string]string `json:"vm_types,omitempty"`
}

type routeDocument struct {
	Gbps            float64     `json:"gbps"`
	Links           [][2]string `json:"links"`
	DestinationMask uint32      `json:"destination_mask"`
}

// RefusalDocument is the JSON form of a refusal.
type RefusalDocument struct {
	Feasible          bool    `json:"feasible"`
	Reason            string  `json:"reason"`
	MinCostUSD        float64 `json:"min_cost_usd"`
	MaxThroughputGbps float64 `json:"max_throughput_gbps"`
}

// QuoteDocument is a plan with its itemized cost. Only the top level has PriceBasis, Direct and Frontier.
type QuoteDocument struct {
	*planDocument
	EgressUSD  float64          `json:"egress_usd"`
	VMUSD      float64          `json:"vm_usd"`
	StoreUSD   float64          `json:"store_usd"`
	ReserveUSD float64          `json:"reserve_usd"`
	PriceBasis []string         `json:"price_basis,omitempty"`
	Direct     *QuoteDocument   `json:"direct,omitempty"`
	Frontier   []*QuoteDocument `json:"frontier,omitempty"`
}

// buildPlanDocument returns nil for a nil plan.
func buildPlanDocument(plan *hopcopyv1.Plan) *planDocument {
	if plan == nil {
		return nil
	}
	document := &planDocument{
		Feasible:        true,
		ThroughputGbps:  plan.GetThroughputGbps(),
		DurationSeconds: plan.GetDurationSeconds(),
		CostUSD:         units.Money(plan.GetCostNanodollars()).USD(),
		PriorCostUSD:    units.Money(plan.GetPriorCostNanodollars()).USD(),
		OptimalityGap:   plan.GetOptimalityGap(),
		SolveSeconds:    plan.GetSolveSeconds(),
		Bottleneck:      plan.GetBottleneck(),
		TranscodedShare: plan.GetTranscodedShare(),
		VMTypes:         plan.GetVmTypes(),
		VMs:             plan.GetVms(),
		Notes:           plan.GetNotes(),
	}
	for _, route := range plan.GetRoutes() {
		links := make([][2]string, len(route.GetLinks()))
		for index, link := range route.GetLinks() {
			links[index] = [2]string{link.GetSrc(), link.GetDst()}
		}
		document.Routes = append(document.Routes, routeDocument{route.GetGbps(), links, route.GetDestinationMask()})
	}
	return document
}

func buildQuoteDocument(q *quote.Quote) *QuoteDocument {
	if q == nil {
		return nil
	}
	return &QuoteDocument{
		planDocument: buildPlanDocument(q.Plan),
		EgressUSD:    q.Cost.Egress.USD(),
		VMUSD:        q.Cost.VMs.USD(),
		StoreUSD:     q.Cost.Store.USD(),
		ReserveUSD:   q.Reserve.USD(),
	}
}

// PrintRoutes prints the routes and the VM counts of plan.
func PrintRoutes(output io.Writer, plan *hopcopyv1.Plan) {
	const maxBranchCount = 60
	var branchCount int
	for _, route := range plan.GetRoutes() {
		branchCount += len(listBranches(route))
	}
	isAbbreviated := branchCount > maxBranchCount
	if isAbbreviated {
		fmt.Fprintln(output, "Routes, of which --json has all links")
	} else {
		fmt.Fprintln(output, "Routes")
	}
	for _, route := range plan.GetRoutes() {
		description := strings.Join(listBranches(route), "\n\t")
		if isAbbreviated && len(route.GetLinks()) > 1 {
			description = summarizeRoute(route)
		}
		fmt.Fprintf(output, "  %v\t%s\n", units.Gbps(route.GetGbps()), description)
	}
	fmt.Fprintln(output, "\nVMs")
	for _, region := range slices.Sorted(maps.Keys(plan.GetVms())) {
		vms := fmt.Sprint(plan.GetVms()[region], " ", plan.GetVmTypes()[region])
		fmt.Fprintf(output, "  %s\t%s\n", region, strings.TrimSpace(vms))
	}
}

// summarizeRoute names the links that leave the source, and counts the others.
func summarizeRoute(route *hopcopyv1.Route) string {
	source := route.GetLinks()[0].GetSrc()
	var firstHops []string
	for _, link := range route.GetLinks() {
		if link.GetSrc() == source {
			firstHops = append(firstHops, link.GetDst())
		}
	}
	return fmt.Sprintf("%s -> %s (links: %d, destinations: %d)", source, abbreviateList(firstHops, ", "),
		len(route.GetLinks()), bits.OnesCount32(route.GetDestinationMask()))
}

// abbreviateList joins up to three items, or else two and the number of the others.
func abbreviateList(items []string, separator string) string {
	const maxItemCount = 3
	if len(items) <= maxItemCount {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s and %d more", strings.Join(items[:maxItemCount-1], separator), len(items)-maxItemCount+1)
}

// listBranches returns a route's tree as paths, each of which starts in a region that an earlier path reached.
func listBranches(route *hopcopyv1.Route) []string {
	links := route.GetLinks()
	if len(links) == 0 {
		return []string{"inside the source region"}
	}
	var branches []string
	for index, link := range links {
		if index == 0 || links[index-1].GetDst() != link.GetSrc() {
			branches = append(branches, link.GetSrc())
		}
		branches[len(branches)-1] += " -> " + link.GetDst()
	}
	return branches
}

// PlanReport is the result of the plan command. Direct is nil when a destination has no direct link.
type PlanReport struct {
	Chosen, Direct *quote.Quote
	Frontier       []*quote.Quote
	PriceBasis     []string
}

// A quoteField is a row of the comparison with a direct copy, and a column of the frontier.
type quoteField struct {
	name   string
	format func(*quote.Quote) string
}

const coordinatorFieldName = "Coordinator"

// getCoordinatorCost is zero unless the quote is for a rented cluster.
func getCoordinatorCost(q *quote.Quote) units.Money {
	return units.Money(q.Plan.GetPriorCostNanodollars())
}

func sumPlanCost(plan *hopcopyv1.Plan) units.Money {
	return units.Money(plan.GetPriorCostNanodollars() + plan.GetCostNanodollars())
}

var quoteFields = []quoteField{
	{"Throughput", func(q *quote.Quote) string { return units.Gbps(q.Plan.GetThroughputGbps()).String() }},
	{"Time", func(q *quote.Quote) string { return FormatSeconds(q.Plan.GetDurationSeconds()) }},
	{"VMs", func(q *quote.Quote) string { return strconv.Itoa(q.Plan.CountVMs()) }},
	{"Egress", func(q *quote.Quote) string { return q.Cost.Egress.String() }},
	{"VM time", func(q *quote.Quote) string { return q.Cost.VMs.String() }},
	{"Store fees", func(q *quote.Quote) string { return q.Cost.Store.String() }},
	{coordinatorFieldName, func(q *quote.Quote) string { return getCoordinatorCost(q).String() }},
	{"Total cost", func(q *quote.Quote) string { return sumPlanCost(q.Plan).String() }},
	{"With reserve", func(q *quote.Quote) string { return (sumPlanCost(q.Plan) + q.Reserve).String() }},
}

func (r *PlanReport) listFields() []quoteField {
	return slices.DeleteFunc(slices.Clone(quoteFields), func(field quoteField) bool {
		return field.name == coordinatorFieldName && getCoordinatorCost(r.Chosen) == 0
	})
}

// BuildDocument returns the JSON form of the report.
func (r *PlanReport) BuildDocument() *QuoteDocument {
	document := buildQuoteDocument(r.Chosen)
	document.PriceBasis = r.PriceBasis
	document.Direct = buildQuoteDocument(r.Direct)
	for _, q := range r.Frontier {
		document.Frontier = append(document.Frontier, buildQuoteDocument(q))
	}
	return document
}

// ListFrontierPlans returns the plans of Frontier.
func (r *PlanReport) ListFrontierPlans() []*hopcopyv1.Plan {
	var plans []*hopcopyv1.Plan
	for _, q := range r.Frontier {
		plans = append(plans, q.Plan)
	}
	return plans
}

// PrintChosenPlan prints Chosen beside Direct.
func (r *PlanReport) PrintChosenPlan(output io.Writer) {
	plan := r.Chosen.Plan
	PrintRoutes(output, plan)
	fmt.Fprintln(output, "\n\tThis plan\tFastest direct copy")
	for _, field := range r.listFields() {
		direct := "no direct link"
		if r.Direct != nil {
			direct = field.format(r.Direct)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", field.name, field.format(r.Chosen), direct)
	}
	fmt.Fprintf(output, "\nBottleneck: %s.\nSolved in %.1f ms with a proved optimality gap of %.3f%%.\n",
		plan.GetBottleneck(), 1000*plan.GetSolveSeconds(), 100*plan.GetOptimalityGap())
	printSentences(output, r.PriceBasis)
	printSentences(output, plan.GetNotes())
}

// printSentences prints a paragraph with one sentence per line, or nothing if there is none.
func printSentences(output io.Writer, sentences []string) {
	if len(sentences) > 0 {
		fmt.Fprintf(output, "\n%s\n", strings.Join(sentences, "\n"))
	}
}

// PrintFrontier prints Frontier as a chart and a table.
func (r *PlanReport) PrintFrontier(output io.Writer) {
	fmt.Fprintf(output, "\n%s\n", chart.DrawText(r.ListFrontierPlans()))
	rows := make([][]string, 1+len(r.Frontier))
	for _, field := range r.listFields() {
		rows[0] = append(rows[0], field.name)
		for index, q := range r.Frontier {
			rows[index+1] = append(rows[index+1], field.format(q))
		}
	}
	for _, cells := range rows {
		fmt.Fprintln(output, strings.Join(cells, "\t"))
	}
}
