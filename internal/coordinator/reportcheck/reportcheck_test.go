package reportcheck

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	ownRegion   = "aws:us-east-1"
	otherRegion = "gcp:europe-west1"
	cent        = int64(units.Dollar / 100)
)

func newSender(isRelay bool) Sender {
	return Sender{
		Profile: profile.Builtin(), IsRelay: isRelay, MaxTopologyEpoch: 7,
		DestinationRegions: []string{otherRegion, ownRegion},
		Record: &wire.GatewayRecord{
			Peer: &wire.Peer{Region: ownRegion}, BufferBytes: int64(64 * units.MiB),
			Account:  &wire.Account{MaxGrantLimit: 100 * cent, Grant: &wire.Grant{Sequence: 3}},
			Counters: &wire.Report{Spent: cent, Links: []*wire.LinkReport{{Region: otherRegion, Spent: cent}}},
		},
	}
}

func TestInvalidRelayReportIsRejectedWithItsCause(t *testing.T) {
	for expectedError, report := range map[string]*wire.Report{
		"the spend is":        {Spent: 110 * cent},
		"the previous spend":  {},
		"the spend on links":  {Spent: cent, Links: []*wire.LinkReport{{Region: profile.ControlRegion, Spent: 1}}},
		"held is -1":          {Spent: cent, Held: -1},
		"billed_bytes is -1":  {Spent: cent, Links: []*wire.LinkReport{{Region: otherRegion, BilledBytes: -1}}},
		"resent_bytes is":     {Spent: cent, ResentBytes: 1 << 62},
		"grant sequence is 4": {Spent: cent, Grant: &wire.Grant{Sequence: 4}},
		"topology epoch is 8": {Spent: cent, TopologyEpoch: 8},
		"link count":          {Spent: cent, Links: slices.Repeat([]*wire.LinkReport{{}}, maxLinkCount+1)},
		"address length":      {Spent: cent, Address: strings.Repeat("a", 1000)},
	} {
		require.ErrorContains(t, newSender(true).SanitizeReport(report), expectedError)
	}
}

func TestFinalReportOfARelayWhoseRegionLeftTheProfileIsAccepted(t *testing.T) {
	sender := newSender(true)
	sender.Profile = sender.Profile.FilterRegions(func(region profile.Region) bool { return region.Name == otherRegion })
	known := []*wire.LinkReport{{Region: otherRegion, Spent: cent}, {Region: profile.ControlRegion}}
	report := &wire.Report{
		Spent: cent,
		Final: true,
		Links: append(slices.Clone(known), &wire.LinkReport{Region: ownRegion}),
	}
	require.NoError(t, sender.SanitizeReport(report))
	require.Equal(t, known, report.Links)
}

func TestRelayReportsOnlyItsOwnTraffic(t *testing.T) {
	report := &wire.Report{
		Spent: cent, Idle: true, PayloadBytes: 1, RequestSpent: 1, EmptyDestinationMask: 3,
		OpenDeliveredBytes: []int64{1}, StoreIdentities: map[uint64]uint64{1: 2},
		Samples: []*wire.StoreSample{{}}, Results: []*wire.TaskResult{{}}, ListBatches: []*wire.ListBatch{{}},
	}
	report.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	require.NoError(t, newSender(true).SanitizeReport(report))
	require.True(t, proto.Equal(&wire.Report{Spent: cent, Idle: true}, report), report)
}

func TestRelayCannotRequestMoreThanItsBufferCosts(t *testing.T) {
	report := &wire.Report{Spent: 100 * cent, Held: 1000 * cent, Blocked: 1000 * cent}
	require.NoError(t, newSender(true).SanitizeReport(report))
	require.Less(t, report.Held+report.Blocked, 10*cent)
}

func TestEndpointReportKeepsKnownRegionsAndOwnDestinations(t *testing.T) {
	report := &wire.Report{EmptyDestinationMask: 3, Links: []*wire.LinkReport{{Region: "unknown"}, {Region: otherRegion}}}
	require.NoError(t, newSender(false).SanitizeReport(report))
	expected := &wire.Report{EmptyDestinationMask: 2, Links: []*wire.LinkReport{{Region: otherRegion}}}
	require.True(t, proto.Equal(expected, report), report)
}

func TestEveryCounterOfARelayIsChecked(t *testing.T) {
	report := &wire.Report{
		Spent: cent, Grant: &wire.Grant{}, WaitTimes: &wire.WaitTimes{}, Links: []*wire.LinkReport{{Region: ownRegion}},
	}
	for _, part := range []proto.Message{report, report.Grant, report.WaitTimes, report.Links[0]} {
		message := part.ProtoReflect()
		for index := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(index)
			if field.Kind() != protoreflect.Int64Kind || field.IsList() {
				continue
			}
			previous := message.Get(field)
			message.Set(field, protoreflect.ValueOfInt64(-1))
			if err := newSender(true).SanitizeReport(report); message.Has(field) {
				require.ErrorContains(t, err, string(field.Name())+" is -1")
			}
			message.Set(field, previous)
		}
	}
}
