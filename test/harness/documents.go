package harness

import (
	"fmt"
	"slices"
)

// Plan is the output of "hopcopy plan", or a refusal.
type Plan struct {
	Feasible        bool           `json:"feasible"`
	ThroughputGbps  float64        `json:"throughput_gbps"`
	DurationSeconds float64        `json:"duration_seconds"`
	CostUSD         float64        `json:"cost_usd"`
	VMs             map[string]int `json:"vms"`
	Routes          []Route        `json:"routes"`
	MinCostUSD      float64        `json:"min_cost_usd"`
}

// Route is one tree of a plan.
type Route struct {
	Gbps  float64     `json:"gbps"`
	Links [][2]string `json:"links"`
}

// Job is the output of "hopcopy cp" and "hopcopy job status".
type Job struct {
	Directories     []string      `json:"directories"`
	ID              string        `json:"id"`
	State           string        `json:"state"`
	Reason          string        `json:"reason"`
	MaxCostUSD      float64       `json:"max_cost_usd"`
	SpentUSD        float64       `json:"spent_usd"`
	CommittedUSD    float64       `json:"committed_usd"`
	RequiredCostUSD float64       `json:"required_cost_usd"`
	IsCostPartial   bool          `json:"required_cost_is_partial"`
	ElapsedSeconds  float64       `json:"elapsed_seconds"`
	ObjectsTotal    int64         `json:"objects_total"`
	ObjectsFailed   int64         `json:"objects_failed"`
	BytesTotal      int64         `json:"bytes_total"`
	BytesResent     int64         `json:"bytes_resent"`
	BottleneckKind  string        `json:"bottleneck_kind"`
	Bottleneck      string        `json:"bottleneck"`
	Plan            Plan          `json:"plan"`
	AdmittedPlan    Plan          `json:"admitted_plan"`
	Destinations    []Destination `json:"destinations"`
	Events          []Event       `json:"events"`
}

// HasStopped reports whether the job has ended or paused.
func (j Job) HasStopped() bool { return j.State != "listing" && j.State != "running" }

// FindEvents returns the job's events of one kind, oldest first.
func (j Job) FindEvents(kind string) []Event {
	return slices.DeleteFunc(slices.Clone(j.Events), func(event Event) bool { return event.Kind != kind })
}

// CheckBill returns an error unless invoiceUSD <= SpentUSD <= MaxCostUSD.
func (j Job) CheckBill(invoiceUSD float64) error {
	if invoiceUSD > j.SpentUSD || j.SpentUSD > j.MaxCostUSD {
		return fmt.Errorf("job %s: expected invoice $%v <= ledger $%v <= cap $%v", j.ID, invoiceUSD, j.SpentUSD, j.MaxCostUSD)
	}
	return nil
}

// JobList is the output of "hopcopy job list".
type JobList struct {
	Jobs []Job `json:"jobs"`
}

// Destination is a job's progress at one destination.
type Destination struct {
	Partner         string  `json:"partner"`
	Region          string  `json:"region"`
	ObjectsVerified int64   `json:"objects_verified"`
	BytesVerified   int64   `json:"bytes_verified"`
	BytesDelivered  int64   `json:"bytes_delivered"`
	ObjectsNeeded   int64   `json:"objects_needed"`
	BytesNeeded     int64   `json:"bytes_needed"`
	ObjectsReused   int64   `json:"objects_reused"`
	BytesReused     int64   `json:"bytes_reused"`
	CostUSD         float64 `json:"cost_usd"`
}

// Event is an entry of a job's history.
type Event struct {
	Time    string `json:"time"`
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// Status is the output of "hopcopy cluster status".
type Status struct {
	Nodes []Node `json:"nodes"`
	Hosts []Host `json:"hosts"`
}

// Host is a machine of a remote cluster's pool.
type Host struct {
	Region    string `json:"region"`
	GatewayID string `json:"gateway_id"`
}

// Node is one process of a cluster.
type Node struct {
	ID            string `json:"id"`
	Role          string `json:"role"`
	Region        string `json:"region"`
	PID           int    `json:"pid"`
	Leader        bool   `json:"leader"`
	BytesSent     int64  `json:"bytes_sent"`
	BufferedBytes int64  `json:"buffered_bytes"`
	Address       string `json:"address"`
}

// Invoice is the output of "hopcopy cluster invoice".
type Invoice struct {
	VMCount   int           `json:"vm_count"`
	TotalUSD  float64       `json:"total_usd"`
	EgressUSD float64       `json:"egress_usd"`
	VMUSD     float64       `json:"vm_usd"`
	Links     []InvoiceLink `json:"links"`
}

// InvoiceLink is the traffic billed on one directed link.
type InvoiceLink struct {
	Src   string  `json:"src"`
	Dst   string  `json:"dst"`
	Bytes int64   `json:"bytes"`
	USD   float64 `json:"usd"`
}

// SumBytes returns the bytes billed on all links.
func (i Invoice) SumBytes() (total int64) {
	for _, link := range i.Links {
		total += link.Bytes
	}
	return total
}
