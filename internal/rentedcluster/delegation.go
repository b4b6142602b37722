package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

// A delegationRecorder keeps the credentials that a command has delegated, for a coordinator that it rents later.
type delegationRecorder struct {
	wireconnect.CredentialServiceClient
	// requests holds the last *wire.DelegateCredentialRequest of each location.
	requests sync.Map
}

// DelegateCredential does not wait for a silent coordinator, so that the command goes on to look for its successor.
func (r *delegationRecorder) DelegateCredential(
	ctx context.Context, request *connect.Request[wire.DelegateCredentialRequest],
) (*connect.Response[emptypb.Empty], error) {
	r.requests.Store(fmt.Sprint(request.Msg.GetJobId(), "/", request.Msg.GetLocationIndex()), request.Msg)
	response, isSilent, err := callWithTimeout(ctx, silenceTimeout/2,
		func(ctx context.Context) (*connect.Response[emptypb.Empty], error) {
			return r.CredentialServiceClient.DelegateCredential(ctx, request)
		})
	if isSilent { // An attached command repeats the call, and a detaching one calls repeatDelegations.
		return connect.NewResponse(&emptypb.Empty{}), nil
	}
	return response, err
}

func (r *delegationRecorder) repeatDelegations(ctx context.Context) (err error) {
	for _, recorded := range r.requests.Range {
		request := connect.NewRequest(recorded.(*wire.DelegateCredentialRequest))
		_, callErr := r.CredentialServiceClient.DelegateCredential(ctx, request)
		err = errors.Join(err, callErr)
	}
	return err
}
