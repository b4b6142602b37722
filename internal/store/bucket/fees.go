package bucket

import (
	"context"
	"net/http"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// usesBilledKey reports whether a response shows that its request has used a KMS key.
func usesBilledKey(header http.Header) bool {
	return header.Get("X-Goog-Encryption-Kms-Key-Name") != "" ||
		strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:kms") &&
			header.Get("X-Amz-Server-Side-Encryption-Bucket-Key-Enabled") != "true"
}

// addFees returns the usage of an attempt with the fees that are known so far.
func (r *Requester) addFees(current *attempt) store.Usage {
	usage := current.request.Usage
	usage.RetrievalFee += units.Money(usage.Reads)*r.fees.Read + units.Money(usage.Writes)*r.fees.Write
	usage.RetrievalFee += r.defaultClass.priceRequests(r.selectDefaultClassUsage(current.request))
	usage.RetrievalFee += r.getReplicationPrice().ComputeCost(usage.BytesWritten)
	current.hasPaidKeyFee = current.request.HasContent && r.isKeyBilled.Load()
	if current.hasPaidKeyFee {
		usage.RetrievalFee += max(r.fees.Key, store.KeyFee)
	}
	return usage
}

// settleKeyFee pays for a use of a key that was not foreseen. Later requests with content pay in advance.
func (r *Requester) settleKeyFee(ctx context.Context, current *attempt) error {
	if !current.hasUsedKey || current.hasPaidKeyFee {
		return nil
	}
	r.isKeyBilled.Store(true)
	return r.admit.AdmitUsage(ctx, store.Usage{RetrievalFee: store.KeyFee})
}

// defaultClassFees prices what the bucket's default storage class costs beyond store.Options.Fees.
type defaultClassFees struct {
	mutex   sync.Mutex
	isKnown bool
	fees    store.RequestFees
	// unpriced counts the requests that were sent before isKnown, and have not been paid since.
	unpriced store.Usage
}

// SetDefaultClass is called by a Client during the request that shows the bucket's default class.
// That request then pays for the earlier ones.
func (r *Requester) SetDefaultClass(class store.StorageClass) {
	fees := class.GetRequestFees()
	r.defaultClass.mutex.Lock()
	defer r.defaultClass.mutex.Unlock()
	r.defaultClass.isKnown = true
	r.defaultClass.fees = store.RequestFees{Read: max(0, fees.Read-r.fees.Read), Write: max(0, fees.Write-r.fees.Write)}
}

// selectDefaultClassUsage returns nothing for a request that is billed by the class of its own object.
func (r *Requester) selectDefaultClassUsage(request Request) store.Usage {
	usage := request.Usage
	_, metadataName, isMetadata := strings.Cut(request.Name, store.MetadataDirectory+"/")
	isDataName := !isMetadata || strings.HasPrefix(metadataName, stagingDirectory)
	holdsData := isDataName && (request.HasContent || request.IsSlow)
	if holdsData && r.settings.StorageClass != "" || usage.Reads > 0 && (usage.RetrievalFee > 0 || r.IsSource()) {
		return store.Usage{}
	}
	return usage
}

// priceRequests returns the fee of usage and of all unpriced requests, or zero while the class is unknown.
func (d *defaultClassFees) priceRequests(usage store.Usage) (fee units.Money) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unpriced.Reads += usage.Reads
	d.unpriced.Writes += usage.Writes
	if d.isKnown {
		fee = units.Money(d.unpriced.Reads)*d.fees.Read + units.Money(d.unpriced.Writes)*d.fees.Write
		d.unpriced = store.Usage{}
	}
	return fee
}

// settleClassFees pays for the requests that preceded SetDefaultClass.
func (r *Requester) settleClassFees(ctx context.Context) error {
	if fee := r.defaultClass.priceRequests(store.Usage{}); fee > 0 {
		return r.admit.AdmitUsage(ctx, store.Usage{RetrievalFee: fee})
	}
	return nil
}
