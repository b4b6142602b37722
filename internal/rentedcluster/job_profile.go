package rentedcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// choiceFileName holds a ProfileChoice among the files of a saved profile.
const choiceFileName = "choice.json"

// A ProfileChoice states which parts of a profile a command has chosen in place of those of the Settings.
type ProfileChoice struct {
	HasProfileFlag bool `json:"has_profile_flag"`
	HasPricesFlag  bool `json:"has_prices_flag"`
	// HasPrices is set by --prices and by HOPCOPY_PRICES.
	HasPrices bool `json:"has_prices"`
}

// canReplace reports whether c chooses each part that saved does, with at least the same precedence.
func (c ProfileChoice) canReplace(saved ProfileChoice) bool {
	return (c.HasProfileFlag || !saved.HasProfileFlag) && (c.HasPricesFlag || !saved.HasPricesFlag) &&
		(c.HasPrices || !saved.HasPrices)
}

func (o Order) hasOwnProfile() bool { return o.ProfileChoice != ProfileChoice{} }

// A jobProfile is the profile, with its prices, at which a command's job is planned and charged.
type jobProfile struct {
	*profile.Profile
	files  map[string][]byte
	choice ProfileChoice
}

// A profileResolution is the profile of a command, and what the work store holds for its job.
type profileResolution struct {
	jobProfile
	// saved is the encoded profile that the job has before the command, or nil.
	saved []byte
	// isSavedAsReplacement means that saved is not yet in the file of formatProfileName.
	isSavedAsReplacement bool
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

// formatReplacementDirectory returns the directory of the profiles that commands have chosen when they continued that
// job. Each is named by its command's request ID, and applies only if the job's spend limit record lists that ID.
func formatReplacementDirectory(spec *hopcopyv1.JobSpec) string {
	return formatProfileName(spec) + "-replacements"
}

func encodeFiles(files map[string][]byte) []byte {
	encoded, _ := json.Marshal(files) // Byte slices always encode, in key order.
	return encoded
}

func (p jobProfile) computeDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256(encodeFiles(p.files)))
}

func (p jobProfile) encodeWithChoice() []byte {
	files := maps.Clone(p.files)
	files[choiceFileName], _ = json.Marshal(p.choice) // Booleans always encode.
	return encodeFiles(files)
}

// decodeProfile assumes both flags for a profile that was saved without its choice.
func decodeProfile(encoded []byte) (decoded jobProfile, err error) {
	decoded.choice = ProfileChoice{HasProfileFlag: true, HasPricesFlag: true, HasPrices: true}
	err = json.Unmarshal(encoded, &decoded.files)
	if choice, exists := decoded.files[choiceFileName]; exists && err == nil {
		err = json.Unmarshal(choice, &decoded.choice)
		delete(decoded.files, choiceFileName)
	}
	if err == nil {
		decoded.Profile, err = profile.ParseFiles(decoded.files)
	}
	return decoded, err
}

// findAcceptedReplacement returns the name of the replacement of the last command that job has accepted with one,
// or an empty name.
func findAcceptedReplacement(ctx context.Context, workStoreURL string, job *hopcopyv1.Job) (name string, _ error) {
	namesByRequestID := map[string]string{}
	if err := useStore(ctx, workStoreURL, func(work store.Store) error {
		for listed, err := range work.ListMetadata(ctx, formatReplacementDirectory(job.GetSpec())) {
			if err != nil {
				return err
			}
			namesByRequestID[path.Base(listed)] = listed
		}
		return nil
	}); err != nil || len(namesByRequestID) == 0 {
		return "", err
	}
	limitRecords, err := coordinator.ReadLimitRecords(ctx, workStoreURL)
	for _, limitRecord := range limitRecords {
		if limitRecord.GetJob().GetId() == job.GetId() {
			for _, requestID := range limitRecord.GetRequestIds() {
				name = cmp.Or(namesByRequestID[requestID], name)
			}
		}
	}
	return name, err
}

// readSavedProfile returns a resolution with the profile that the accepted commands have chosen for job, if any.
func (c *Cluster) readSavedProfile(ctx context.Context, job *hopcopyv1.Job) (resolved profileResolution, _ error) {
	url := c.getWorkStoreURL(job.GetSpec().GetSource().GetRegion())
	name, err := findAcceptedReplacement(ctx, url, job)
	if err == nil {
		resolved.isSavedAsReplacement = name != ""
		resolved.saved, err = readWorkFile(ctx, url, cmp.Or(name, formatProfileName(job.GetSpec())))
	}
	if err == nil && resolved.saved != nil {
		resolved.jobProfile, err = decodeProfile(resolved.saved)
	}
	if err != nil {
		return resolved, fmt.Errorf("read the profile of job %s: %w", job.GetId(), err)
	}
	return resolved, nil
}

// resolveProfile returns the profile that an earlier command has chosen for unfinished, unless order replaces all of
// that choice. It fails if the flags of order would change the profile, but replace only a part of the choice.
func (c *Cluster) resolveProfile(
	ctx context.Context, order Order, unfinished *hopcopyv1.Job,
) (resolved profileResolution, err error) {
	if unfinished != nil {
		if resolved, err = c.readSavedProfile(ctx, unfinished); err != nil {
			return resolved, err
		}
	}
	ordered := jobProfile{Profile: order.Profile, choice: order.ProfileChoice}
	switch ordered.files, err = order.Profile.FormatFiles(); {
	case err != nil:
	case ordered.choice.canReplace(resolved.choice):
		resolved.jobProfile = ordered
	case (ordered.choice.HasProfileFlag || ordered.choice.HasPricesFlag) &&
		ordered.computeDigest() != resolved.computeDigest():
		err = fmt.Errorf("job %s has its own profile or prices, and this command replaces only a part of them; "+
			"pass both --profile and --prices, or neither", unfinished.GetId())
	}
	return resolved, err
}

// saveProfile records the choice of order for later commands that continue its job. The work store must exist.
// The profile of unfinished changes only if the coordinator accepts the command.
func (c *Cluster) saveProfile(
	ctx context.Context, order Order, unfinished *hopcopyv1.Job, resolved profileResolution,
) error {
	spec := cmp.Or(unfinished.GetSpec(), order.Spec)
	var encoded []byte
	if order.hasOwnProfile() {
		encoded = resolved.encodeWithChoice()
	}
	if spec.GetDryRun() || order.Action == ActionCancel {
		return nil
	}
	name, directory := formatProfileName(spec), formatReplacementDirectory(spec)
	return useStore(ctx, c.getWorkStoreURL(spec.GetSource().GetRegion()), func(work store.Store) (err error) {
		switch {
		case unfinished == nil && encoded == nil: // The files are those of an earlier job.
			return errors.Join(work.DeleteMetadata(ctx, directory), work.DeleteMetadata(ctx, name))
		case unfinished == nil:
			return errors.Join(work.DeleteMetadata(ctx, directory), work.WriteMetadata(ctx, name, encoded))
		case resolved.isSavedAsReplacement: // A limit record lists only the last request IDs.
			err = work.WriteMetadata(ctx, name, resolved.saved)
		}
		if err != nil || encoded == nil || bytes.Equal(encoded, resolved.saved) {
			return err
		}
		return work.WriteMetadata(ctx, path.Join(directory, order.RequestID), encoded)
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
