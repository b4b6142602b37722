package bucket

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

// ErrWrongRegion means that a bucket is not in its declared region.
var ErrWrongRegion = errors.New("its traffic would be billed outside the plan")

// ErrUnknownRegion means that a bucket exists, but that the provider needs more settings or permissions
// to report its region.
var ErrUnknownRegion = errors.New("the region cannot be checked")

var bucketNamePattern = regexp.MustCompile(`^[A-Za-z0-9$][A-Za-z0-9._@:-]*$`)

// Store implements store.Store on the part of a bucket below one prefix.
type Store struct {
	*objectLister
	*objectReader
	*metadataFiles
	*writerRegistry
	*accessChecker
	*objectRestorer
	deletions *deletionRegistry
	root      *root
	region    string
	// isConsumable is stagedWriter.isConsumable.
	isConsumable func(key string) bool
	// needsClaim is writer.needsClaim.
	needsClaim func(key string) bool
	server     *serverCheck
	// needsDefaultClass is true until a writer has shown the default class of a destination whose fees may omit it.
	needsDefaultClass atomic.Bool
	// isUnchecked is store.Options.IsUnchecked.
	isUnchecked bool
	bucketName  string
	// sharesClient is true if the connections belong to store.Options.Sibling.
	sharesClient bool
}

func newStore(r *root, permissions permissionNames) *Store {
	reader := &objectReader{root: r}
	metadata := &metadataFiles{root: r}
	uploads := &uploadRegistry{root: r, metadata: metadata}
	return &Store{
		root: r, objectLister: &objectLister{root: r}, objectReader: reader, metadataFiles: metadata,
		writerRegistry: &writerRegistry{root: r, metadata: metadata, uploads: uploads},
		objectRestorer: &objectRestorer{root: r, restorePermissions: permissions},
		accessChecker:  &accessChecker{root: r, permissions: permissions, reader: reader, metadata: metadata},
	}
}

// Open returns the store at path, which is BUCKET or BUCKET/PREFIX without any escaping, after it has checked the
// region.
func Open(ctx context.Context, path string, provider Provider, options store.Options) (*Store, error) {
	bucketName, prefix, _ := strings.Cut(strings.TrimSuffix(path, "/")+"/", "/")
	if !bucketNamePattern.MatchString(bucketName) || !fs.ValidPath(prefix+"key") {
		return nil, errors.New(`expected SCHEME://BUCKET[/PREFIX] without an empty, "." or ".." component`)
	}
	var err error
	if options.Settings, err = provider.ResolveSettings(options.Settings); err != nil {
		return nil, err
	}
	if sibling, isBucket := options.Sibling.(*Store); isBucket && sibling.bucketName == bucketName {
		s := newPrefixStore(sibling.root.client, sibling.root.requester, bucketName, prefix, provider, options)
		s.region, s.sharesClient = sibling.region, true
		return s, nil
	}
	load := options.LoadCredential
	if load == nil {
		load = provider.NewLoader(bucketName, options.Settings.IsAnonymous, nil)
	}
	requester := newRequester(options)
	requester.payForListing = options.PayForListing
	requester.maxPageBytes = cmp.Or(provider.MaxPageBytes, bucketusage.MaxPageBytes)
	requester.credentials.load = provider.NewIssuer(load, options.Binding)
	initial, err := requester.credentials.getCredential(ctx)
	if err != nil {
		return nil, err
	}
	if requester.trust.RootCAs, err = BuildRootCAs(initial.Transport.CABundle); err != nil {
		return nil, err
	}
	client, err := provider.NewClient(ctx, bucketName, *initial, requester)
	if err != nil {
		return nil, err
	}
	s := newPrefixStore(client, requester, bucketName, prefix, provider, options)
	requester.statObject = client.StatObject
	requester.checksPreconditions.Store(s.server.isPending.Load())
	s.region, err = client.LocateBucket(ctx)
	// A remote states the region that its credentials cannot show, unless a further permission would show it.
	isStated := options.LoadCredential != nil && !errors.Is(err, ErrDenied)
	if errors.Is(err, ErrUnknownRegion) && (options.Region == "" || isStated) {
		err = nil
	}
	if err := cmp.Or(err, s.checkRegion(options.Region)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// newPrefixStore requires that requester has loaded a credential.
func newPrefixStore(
	client Client, requester *Requester, bucketName, prefix string, provider Provider, options store.Options,
) *Store {
	endpoint := requester.credentials.current.Load().Endpoint
	unscopedName, _, _ := strings.Cut(bucketName, "@") // The endpoint names the account.
	r := &root{
		location:            strings.Join([]string{provider.RegionPrefix, endpoint, unscopedName, prefix}, " "),
		maxFenceCheckAge:    defaultMaxFenceCheckAge,
		creationGracePeriod: defaultCreationGracePeriod,
		outcomeTimeout:      defaultOutcomeTimeout,
		client:              client, requester: requester, prefix: prefix, warn: options.Warn,
		restoringJobID: options.RestoringJobID,
		conventions:    provider.Conventions, sortedLister: sortedLister{client: client},
	}
	locationDigest := checksum.HashObject([]byte(r.location))
	r.locationTag = hex.EncodeToString(locationDigest[:4])
	if children, isSupported := client.(ChildLister); isSupported && endpoint != provider.DefaultEndpoint {
		r.isCompatible = true
		r.orderProbe = &orderProbe{Client: client, children: children}
	}
	s := newStore(r, provider.Permissions)
	s.listPolicyRequirements = provider.ListPolicyRequirements
	s.bucketName = bucketName
	s.holdFee = options.HoldFee
	s.isUnchecked = options.IsUnchecked
	s.mayBeArchived = options.IsDestination
	s.faults.timeout = options.OutageTimeout
	s.isConsumable = options.IsSentinel
	s.needsClaim = func(key string) bool {
		return options.DeliversOnce && (options.IsSentinel == nil || !options.IsSentinel(key))
	}
	if options.DeliversOnce {
		s.isConsumable = func(string) bool { return true }
	}
	s.server = &serverCheck{
		checker: s.accessChecker, deletesObjects: options.DeletesObjects || options.IsSentinel != nil,
		requiresConditions: options.RequiresConditions || options.DeliversOnce,
	}
	s.server.isPending.Store(options.IsUnchecked && r.isCompatible)
	mayOmitDefaultClass := options.IsUnchecked || options.Settings.StorageClass != ""
	s.needsDefaultClass.Store(mayOmitDefaultClass && provider.Conventions.InfersClass)
	s.deletions = &deletionRegistry{
		root: r, metadata: s.metadataFiles, isSentinel: options.IsSentinel, deletesObjects: options.DeletesObjects,
	}
	return s
}

// checkRegion compares the bucket's region with the NAME in a declared PROVIDER:NAME.
func (s *Store) checkRegion(declared string) error {
	if declared != "" && s.region != "" && !strings.EqualFold(s.region, declared[strings.Index(declared, ":")+1:]) {
		return fmt.Errorf("the bucket is in region %q, not in the declared %q: %w", s.GetRegion(), declared, ErrWrongRegion)
	}
	return nil
}

// GetRegion returns the provider's name of the bucket's region, or "" if that is unknown.
func (s *Store) GetRegion() string { return strings.ToLower(s.region) }

// GetBinding returns the service that the store has opened.
func (s *Store) GetBinding() store.Binding {
	credential := s.root.requester.credentials.current.Load()
	return store.Binding{Endpoint: credential.Endpoint, Account: credential.Account}
}

// CheckObject implements store.Store.
func (s *Store) CheckObject(source store.Object) error { return s.root.CheckObject(source) }

// OpenWriter implements store.Store.
func (s *Store) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	fence, err := s.createFence(ctx, jobID, gatewayID)
	if err == nil {
		err = pipeline.RunTogether(
			func() error { return s.checkUnfinished(ctx, jobID, fence) },
			func() error { return s.deletions.refreshRecords(ctx, time.Now()) },
			func() error { return s.readDefaultClass(ctx, fence) },
			func() error {
				if s.isUnchecked {
					s.ReadReplicationPrice(ctx)
				}
				return nil
			},
		)
	}
	if err != nil {
		return nil, err
	}
	w := &writer{
		root: s.root, reader: s.objectReader, metadata: s.metadataFiles, uploads: s.uploads, writers: s.writerRegistry,
		permissions: s.permissions, fence: fence, jobID: jobID, gatewayID: gatewayID, openTime: time.Now(),
		absence: newAbsenceAssumption(), batches: map[string]*partBatch{}, deletions: s.deletions,
		faults: keyFaultDetector{timeout: s.faults.timeout}, server: s.server,
		revocations: revocationLog{s.metadataFiles, jobID}, needsClaim: s.needsClaim,
	}
	w.staging = &stagedWriter{
		root: s.root, uploads: s.uploads, deletions: s.deletions, jobID: jobID, isConsumable: s.isConsumable,
		runKeyRequest: w.runKeyRequest, uploadSlots: semaphore.NewWeighted(maxOpenUploadCount),
	}
	return w, nil
}

// readDefaultClass shows the requester the class of a file that was written without one.
func (s *Store) readDefaultClass(ctx context.Context, fence *writerFence) error {
	if !s.needsDefaultClass.Load() {
		return nil
	}
	_, err := s.root.client.StatObject(ctx, s.root.getMetadataPrefix()+fence.name)
	s.needsDefaultClass.Store(err != nil)
	return ignoreNotFound(err)
}

// Close implements store.Store.
func (s *Store) Close() error {
	if s.sharesClient {
		return nil
	}
	s.root.requester.HTTPClient.CloseIdleConnections()
	return nil
}

const callConcurrency = bucketusage.CallConcurrency

// VisitConcurrently calls visit for each item, and returns the first error.
func VisitConcurrently[T any](ctx context.Context, items []T, visit func(context.Context, T) error) error {
	return pipeline.VisitIndexes(ctx, len(items), callConcurrency, func(ctx context.Context, index int) error {
		return visit(ctx, items[index])
	})
}

func ignoreNotFound(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return err
}
