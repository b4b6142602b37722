package source

import (
	"cmp"
	"context"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// startCompletion publishes an upload whose parts one destination has acknowledged.
func (u *upload) startCompletion(ctx context.Context, destinationIndex int) {
	s := u.sender
	s.operations.Go(func() {
		if err := cmp.Or(
			u.pinChecksum(),
			u.readAttributes(ctx, destinationIndex),
			u.findMD5(ctx, destinationIndex),
		); err != nil {
			s.tracker.recordError(u.entryIndex, 1<<destinationIndex, err)
			return
		}
		request := &wire.CompleteUploadRequest{Upload: u.encodeReference()}
		var conditions []*wire.PublishCondition
		if request.MayReplace, conditions = s.tracker.describeConditions(u.entryIndex); conditions != nil {
			request.Upload.Condition = conditions[0]
		}
		s.tracker.recordAttempt(u.entryIndex, 1<<destinationIndex)
		destination := s.source.destinations[destinationIndex]
		u.recordCompletion(destination, destination.completeUpload(ctx, request))
	})
}

// readAttributes makes its own request, because other gateways may have read all parts.
func (u *upload) readAttributes(ctx context.Context, destinationIndex int) error {
	s := u.sender
	_, hasAttributes := s.stores.source.(store.ProviderChecker)
	_, isDirectory := storeurl.GetDirectory(s.source.destinations[destinationIndex].url)
	if !hasAttributes || !isDirectory && s.tracker.attributeHashes[u.entryIndex].Load() != 0 {
		return nil
	}
	attributes, err := s.stores.source.ReadRange(ctx, u.Source, 0, nil)
	if err == nil {
		u.attributes.Store(&attributes)
		s.tracker.recordAttributes(u.entryIndex, attributes)
	}
	return err
}

// findMD5 prefers the user's checksum list, which the content has passed, to what the source states.
func (u *upload) findMD5(ctx context.Context, destinationIndex int) (err error) {
	s := u.sender
	if !storeurl.GetFeatures(s.source.destinations[destinationIndex].url).StoresMD5 || u.md5.Load() != nil {
		return nil
	}
	sum := []byte(s.tracker.entries[u.entryIndex].ListedMD5)
	if reporter, isSupported := s.stores.source.(store.MD5Reporter); isSupported && len(sum) == 0 {
		sum, err = reporter.ReadMD5(ctx, u.Source)
	}
	if len(sum) > 0 {
		u.md5.Store(&sum)
	}
	return err
}

// encodeReference includes the pinned checksum, so that a destination publishes no other content.
func (u *upload) encodeReference() *wire.UploadReference {
	published := u.Upload
	if attributes := u.attributes.Load(); attributes != nil {
		attributes.RestoreModTime(&published.Source)
	}
	if sum := u.md5.Load(); sum != nil {
		published.MD5 = *sum
	}
	reference := chunk.EncodeUpload(published)
	tracker := u.sender.tracker
	reference.AttributesHash = tracker.attributeHashes[u.entryIndex].Load()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if pinned := tracker.entries[u.entryIndex].Checksum; pinned != (checksum.Digest{}) {
		reference.Checksum = pinned[:]
	}
	return reference
}
