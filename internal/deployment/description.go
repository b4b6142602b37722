package deployment

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/profile"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
)

// descriptionService implements the handler of DeploymentService.
type descriptionService struct {
	settings *hopcopyv1.Deployment
	// pool is nil under another provisioner.
	pool *pool.Pool
}

func newDescriptionService(config CoordinatorConfig) (*descriptionService, error) {
	files, profileErr := config.Profile.FormatFiles()
	readToken, tokenErr := config.Authority.DeriveReadToken()
	return &descriptionService{settings: &hopcopyv1.Deployment{
		ProfileFiles: files, Scale: config.Scale, PacketOverhead: config.PacketOverhead,
		LeaseSeconds: config.Lease.Seconds(), ReadToken: readToken,
	}}, errors.Join(profileErr, tokenErr)
}

func (s *descriptionService) GetDeployment(context.Context, *connect.Request[hopcopyv1.GetDeploymentRequest],
) (*connect.Response[hopcopyv1.Deployment], error) {
	description := proto.CloneOf(s.settings)
	if s.pool != nil {
		description.Pool = &hopcopyv1.Pool{Hosts: s.pool.ListHosts()}
	}
	return connect.NewResponse(description), nil
}

// ParseProfile returns the scaled profile of a remote cluster.
func ParseProfile(description *hopcopyv1.Deployment) (*profile.Profile, error) {
	network, err := profile.ParseFiles(description.GetProfileFiles())
	if err != nil {
		return nil, fmt.Errorf("the coordinator's profile: %w", err)
	}
	return network.Scale(description.GetScale()), nil
}
