package deployment

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// descriptionService implements the handler of DeploymentService.
type descriptionService struct {
	settings *wire.Deployment
	// pool is nil under another provisioner.
	pool *pool.Pool
}

func newDescriptionService(config CoordinatorConfig) (*descriptionService, error) {
	files, err := config.Profile.FormatFiles()
	unrestrictedFiles, unrestrictedErr := cmp.Or(config.UnrestrictedProfile, config.Profile).FormatFiles()
	return &descriptionService{settings: &wire.Deployment{
		ProfileFiles: files, Scale: config.Scale, PacketOverhead: config.PacketOverhead,
		LeaseSeconds:             (config.Lease + config.Rental.ShutdownTime).Seconds(),
		UnrestrictedProfileFiles: unrestrictedFiles, WorkStoreUrl: config.WorkStoreURL,
	}}, cmp.Or(err, unrestrictedErr)
}

func (s *descriptionService) GetDeployment(context.Context, *connect.Request[wire.GetDeploymentRequest],
) (*connect.Response[wire.Deployment], error) {
	description := proto.CloneOf(s.settings)
	if s.pool != nil {
		description.Pool = s.pool.Describe()
	}
	return connect.NewResponse(description), nil
}

// ParseProfile returns the scaled profile of a remote cluster.
func ParseProfile(description *wire.Deployment) (*profile.Profile, error) {
	network, err := profile.ParseFiles(description.GetProfileFiles())
	if err != nil {
		return nil, fmt.Errorf("the coordinator's profile: %w", err)
	}
	return network.Scale(description.GetScale()), nil
}
