package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// tokenSaltKey is absent from the replicated state and the work store until the first rotation.
const tokenSaltKey = "read-token-salt"

// tokenService implements the handler of TokenService.
type tokenService struct {
	authority *pki.Authority
	member    *consensus.Member
	saved     *savedSalt
}

func (s tokenService) readNewestSalt(ctx context.Context) (tokenSalt, error) {
	value, err := s.member.ReadLocalValue(ctx, tokenSaltKey)
	if err != nil {
		return "", err
	}
	saved, err := s.saved.readSalt(ctx)
	if err != nil {
		// The caller may be anonymous, so the store's error, which names its location, is left out.
		return "", errors.New("this coordinator cannot check for a rotated read token, because the work store is unreadable")
	}
	if saved.parseSequence() > tokenSalt(value).parseSequence() {
		return saved, nil
	}
	return tokenSalt(value), nil
}

// deriveToken needs no leader. It fails until this coordinator has caught up.
func (s tokenService) deriveToken(ctx context.Context) (string, error) {
	salt, err := s.readNewestSalt(ctx)
	if err != nil {
		return "", err
	}
	return s.authority.DeriveReadToken([]byte(salt))
}

func (s tokenService) GetReadToken(
	ctx context.Context, _ *connect.Request[wire.GetReadTokenRequest],
) (*connect.Response[wire.ReadToken], error) {
	token, err := s.deriveToken(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewResponse(&wire.ReadToken{Token: token}), nil
}

func (s tokenService) RotateReadToken(
	ctx context.Context, _ *connect.Request[wire.RotateReadTokenRequest],
) (*connect.Response[wire.ReadToken], error) {
	if err := s.rotateSalt(ctx); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return s.GetReadToken(ctx, nil)
}

func (s tokenService) rotateSalt(ctx context.Context) error {
	if err := s.member.ConfirmLeadership(ctx); err != nil {
		return err
	}
	salt, err := s.readNewestSalt(ctx)
	if err != nil {
		return err
	}
	salt = salt.generateSuccessor()
	if err := s.saved.writeSalt(ctx, salt); err != nil {
		return fmt.Errorf("save the rotation in the work store: %w", err)
	}
	return s.member.CommitWrites(ctx, replicated.Write{Key: tokenSaltKey, Value: []byte(salt)})
}
