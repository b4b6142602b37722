package rentedcluster

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A jobProfile is the profile, with its prices, at which a command's job is planned and charged.
type jobProfile struct {
	*profile.Profile
	files map[string][]byte
}

// formatProfileName returns the work store's file for the profile of the unfinished job with the locations of spec.
// The name has no job ID, because the file is written before the submit.
func formatProfileName(spec *hopcopyv1.JobSpec) string {
	var destinations []string
	for _, destination := range spec.GetDestinations() {
		destinations = append(destinations, destination.GetRegion()+"="+destination.GetUrl())
	}
	slices.Sort(destinations)
	return fmt.Sprintf("%s/%x", profileDirectory,
		sha256.Sum256(fmt.Appendf(nil, "%q %q", spec.GetSource().GetUrl(), destinations)))
}

func (p jobProfile) encodeFiles() []byte {
	encoded, _ := json.Marshal(p.files) // Byte slices always encode, in key order.
	return encoded
}

func (p jobProfile) computeDigest() string { return fmt.Sprintf("%x", sha256.Sum256(p.encodeFiles())) }

// resolveProfile returns the profile that an earlier command has chosen for unfinished, unless order chooses one.
func (c *Cluster) resolveProfile(
	ctx context.Context, order Order, unfinished *hopcopyv1.Job,
) (resolved jobProfile, err error) {
	var encoded []byte
	if spec := unfinished.GetSpec(); spec != nil && !order.HasOwnProfile {
		encoded, err = readWorkFile(ctx, c.getWorkStoreURL(spec.GetSource().GetRegion()), formatProfileName(spec))
	}
	if err == nil && encoded == nil {
		resolved.Profile = order.Profile
		resolved.files, err = order.Profile.FormatFiles()
		return resolved, err
	}
	if err == nil {
		err = json.Unmarshal(encoded, &resolved.files)
	}
	if err == nil {
		resolved.Profile, err = profile.ParseFiles(resolved.files)
	}
	if err != nil {
		return resolved, fmt.Errorf("read the profile of job %s: %w", unfinished.GetId(), err)
	}
	return resolved, nil
}

// saveProfile records the choice of order for later commands that continue its job. The work store must exist.
func (c *Cluster) saveProfile(ctx context.Context, order Order, unfinished *hopcopyv1.Job, resolved jobProfile) error {
	spec := order.Spec
	if unfinished != nil {
		spec = unfinished.GetSpec()
	}
	if spec.GetDryRun() || unfinished != nil && !order.HasOwnProfile {
		return nil
	}
	return useStore(ctx, c.getWorkStoreURL(spec.GetSource().GetRegion()), func(work store.Store) error {
		if order.HasOwnProfile {
			return work.WriteMetadata(ctx, formatProfileName(spec), resolved.encodeFiles())
		}
		return work.DeleteMetadata(ctx, formatProfileName(spec)) // It is that of an earlier job.
	})
}

// checkProfile fails if the running coordinator would charge a job at other prices than those of resolved.
func (r *rentalRecord) checkProfile(resolved jobProfile) error {
	if r.ProfileDigest != resolved.computeDigest() {
		return errors.New("the running coordinator was rented with another profile or other prices; " +
			"pass the same --profile and --prices, or wait for its jobs or pause them first")
	}
	return nil
}
