package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

// Operation is a kind of request that a grant may allow.
type Operation string

// The operations complete the phrase "the credentials may not".
const (
	OperationList           Operation = "list objects"
	OperationRead           Operation = "read objects"
	OperationWrite          Operation = "write objects"
	OperationListParts      Operation = "list the parts of an upload"
	OperationAbort          Operation = "abort an upload"
	OperationDeleteMetadata Operation = "delete below " + store.MetadataDirectory + "/"
	OperationDelete         Operation = "delete objects"
	OperationRestore        Operation = "restore archived objects"
)

const probeDirectory = "access-probes"

// ErrInconclusive marks an access check that failed without a denial.
var ErrInconclusive = errors.New("the access check is inconclusive")

// ErrIgnoresConditions marks a server that passes the access check, except that it ignores a precondition of a write.
var ErrIgnoresConditions = errors.New("a job could overwrite a concurrent edit")

// permissionNames holds the provider's name of the permission that each operation needs.
type permissionNames map[Operation]string

// describeDenial adds the missing permission to a denial, and ErrInconclusive to any other error.
func (p permissionNames) describeDenial(operation Operation, err error) error {
	if err == nil || errors.Is(err, store.ErrNotFound) && operation == OperationDelete {
		return nil
	}
	if errors.Is(err, ErrConfiguration) {
		return err
	}
	if !errors.Is(err, ErrDenied) && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrUnsupported) {
		return fmt.Errorf("%w: %s: %w", ErrInconclusive, operation, err)
	}
	return fmt.Errorf("the credentials may not %s, which needs %s: %w", operation, p[operation], err)
}

// NamespaceReporter is implemented by a Client whose accounts may have real directories, which list in another order.
type NamespaceReporter interface {
	HasHierarchicalNamespace(ctx context.Context) (bool, error)
}

// ChecksumProber is implemented by a Client whose server may ignore the checksums of a write.
type ChecksumProber interface {
	// AcceptsWrongChecksum reports whether the server stores target although its checksums are wrong.
	// It follows a successful write.
	AcceptsWrongChecksum(ctx context.Context, target Target) bool
}

// An accessChecker tests the credentials before a job starts.
type accessChecker struct {
	root        *root
	permissions permissionNames
	reader      *objectReader
	metadata    *metadataFiles
	// listPolicyRequirements is that of the Provider.
	listPolicyRequirements func(store.Settings) []PolicyRequirement
}

// CheckReadAccess names the permission that a source lacks, and returns its fees. A grant is refused only if it
// allows none of a few of the first objects that isSelected accepts.
func (c *accessChecker) CheckReadAccess(
	ctx context.Context, isSelected func(key string) bool,
) (store.RequestFees, error) {
	page, err := c.root.client.ListPage(ctx, ListRequest{Prefix: c.root.prefix})
	if err != nil {
		return store.RequestFees{}, c.permissions.describeDenial(OperationList, err)
	}
	objects := slices.DeleteFunc(page.Objects, func(object store.Object) bool {
		key := c.root.convertObject(object).Key
		return object.Size == 0 || object.Class == store.ClassOffline || !isSelected(key)
	})
	sampleCount := min(len(objects), bucketusage.AccessCheckSampleCount)
	for index := range sampleCount {
		object := c.root.convertObject(objects[len(objects)-1-index*len(objects)/sampleCount])
		if _, err = c.reader.ReadRange(ctx, object, 0, nil); err == nil {
			break
		}
	}
	if errors.Is(err, errObjectDenied) {
		err = fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return c.addKeyFee(store.RequestFees{}), c.permissions.describeDenial(OperationRead, err)
}

func (c *accessChecker) addKeyFee(fees store.RequestFees) store.RequestFees {
	if c.root.requester.isKeyBilled.Load() {
		fees.Key = store.KeyFee
	}
	return fees
}

// CheckWriteAccess is CheckReadAccess for a destination. It writes and removes one file and one upload of its own.
func (c *accessChecker) CheckWriteAccess(ctx context.Context, deletesObjects bool) (store.RequestFees, error) {
	name := joinName(probeDirectory, rand.Text())
	target := Target{Name: c.root.getMetadataPrefix() + name, IsData: true, IsPrivate: true}
	// Deletion is tested before the write, so that a refused grant leaves no file.
	err := pipeline.RunTogether(func() error {
		_, err := c.root.client.ListPage(ctx, ListRequest{Prefix: target.Name})
		return c.permissions.describeDenial(OperationList, err)
	}, func() error {
		return c.checkNamespace(ctx)
	}, func() error {
		return c.permissions.describeDenial(OperationDeleteMetadata, c.metadata.deleteFile(ctx, name))
	})
	if err != nil {
		return store.RequestFees{}, err
	}
	if _, err := c.root.client.PutObject(ctx, target, nil); store.IsObjectError(err) {
		return store.RequestFees{}, fmt.Errorf("the bucket rejects a write with the configured options: %w", err)
	} else if err != nil {
		return store.RequestFees{}, c.describeWriteDenial(ctx, name, target, err)
	}
	var written store.Object
	var conditionErr error
	err = pipeline.RunTogether(func() error {
		// The reads precede the requests that may change the file.
		err := pipeline.RunTogether(func() error {
			_, err := c.metadata.ReadMetadata(ctx, name)
			return err
		}, func() (err error) {
			written, err = c.root.client.StatObject(ctx, target.Name)
			return err
		})
		conditionErr = cmp.Or(c.checkChecksums(ctx, target), c.checkConditions(ctx, target, deletesObjects))
		return c.permissions.describeDenial(OperationRead, err)
	}, func() error { return c.checkUploadAccess(ctx, target) })
	deletionErr := c.metadata.deleteFile(context.WithoutCancel(ctx), name)
	if store.IsObjectError(deletionErr) {
		return store.RequestFees{}, fmt.Errorf("a job must replace and delete its files below %s/, "+
			"which an immutability policy or a legal hold prevents: %w", store.MetadataDirectory, deletionErr)
	}
	err = cmp.Or(err, c.permissions.describeDenial(OperationDeleteMetadata, deletionErr))
	if deletesObjects {
		err = cmp.Or(
			err,
			c.permissions.describeDenial(OperationDelete, c.root.client.DeleteObject(ctx, c.root.prefix+rand.Text(), "")),
		)
	}
	if conditionErr != nil && (err == nil || errors.Is(err, ErrInconclusive)) {
		err = conditionErr
	}
	return c.addKeyFee(written.Class.GetRequestFees()), err
}

// describeWriteDenial repeats the write of the probe called name with each setting that a bucket policy may require,
// because a denial does not name the condition.
func (c *accessChecker) describeWriteDenial(ctx context.Context, name string, target Target, denial error) error {
	if c.listPolicyRequirements != nil && errors.Is(denial, ErrDenied) {
		for _, requirement := range c.listPolicyRequirements(c.root.requester.settings) {
			target.Settings = &requirement.Settings
			if _, err := c.root.client.PutObject(ctx, target, nil); err == nil {
				return errors.Join(fmt.Errorf("%w: the bucket's policy denies a write, unless its remote has %s",
					ErrConfiguration, requirement.Description), c.metadata.deleteFile(context.WithoutCancel(ctx), name))
			}
		}
	}
	return c.permissions.describeDenial(OperationWrite, denial)
}

// checkNamespace ignores the error of its request, which the credentials need not allow.
func (c *accessChecker) checkNamespace(ctx context.Context) error {
	if reporter, isSupported := c.root.client.(NamespaceReporter); isSupported {
		if isHierarchical, _ := reporter.HasHierarchicalNamespace(ctx); isHierarchical {
			return errors.New("an account with a hierarchical namespace cannot be a destination")
		}
	}
	return nil
}

// checkChecksums refuses a server that would show a damaged write until its retry.
func (c *accessChecker) checkChecksums(ctx context.Context, target Target) error {
	if prober, isProber := c.root.client.(ChecksumProber); isProber && prober.AcceptsWrongChecksum(ctx, target) {
		return errors.New("the server ignores both x-amz-checksum-crc32c and Content-MD5, so it could show a damaged object")
	}
	return nil
}

// checkConditions fails if an S3-compatible server applies a request to the existing target although its precondition
// is false, because such a request could destroy another program's edit.
func (c *accessChecker) checkConditions(ctx context.Context, target Target, deletesObjects bool) (ignoredErr error) {
	if !c.root.isCompatible {
		return nil
	}
	const otherVersion store.Version = "00000000000000000000000000000000"
	for header, precondition := range map[string]store.Version{"If-None-Match": VersionAbsent, "If-Match": otherVersion} {
		target.Precondition = precondition
		if _, err := c.root.client.PutObject(withoutPreconditionCheck(ctx), target, nil); err == nil {
			ignoredErr = fmt.Errorf("the server ignores %s on PUT, so %w", header, ErrIgnoresConditions)
			break
		} else if !isConditionRefusal(err) {
			return fmt.Errorf("%w: %s on PUT: %w", ErrInconclusive, header, err)
		}
	}
	if !deletesObjects {
		return ignoredErr
	}
	if err := c.root.client.DeleteObject(ctx, target.Name, otherVersion); err == nil {
		return errors.New("the server ignores If-Match on DELETE, so --delete and --publish-last could remove " +
			"a concurrent edit; omit them, or use a server that applies the header")
	} else if !isConditionRefusal(err) {
		return fmt.Errorf("%w: If-Match on DELETE: %w", ErrInconclusive, err)
	}
	return ignoredErr
}

// isConditionRefusal reports whether the server has answered a conditional request without applying it.
func isConditionRefusal(err error) bool {
	return isConflict(err) || IsRefusal(err)
}

// checkUploadAccess covers the providers whose uploads have permissions of their own.
func (c *accessChecker) checkUploadAccess(ctx context.Context, target Target) (err error) {
	if _, hasUploads := c.root.client.(UploadLister); !hasUploads {
		return nil
	}
	upload := Upload{Target: target, StagingPrefix: target.Name + "/"}
	if upload.ID, err = c.root.client.CreateUpload(ctx, target); err != nil {
		return c.permissions.describeDenial(OperationWrite, err)
	}
	_, err = c.root.client.ListParts(ctx, upload)
	return cmp.Or(c.permissions.describeDenial(OperationListParts, err),
		c.permissions.describeDenial(OperationAbort, c.root.client.AbortUpload(context.WithoutCancel(ctx), upload)))
}
