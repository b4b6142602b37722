package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/store"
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
	readSalt := s.saved.readSalt
	if !s.member.HasLeader() { // The others may have rotated the token without this coordinator.
		readSalt = s.saved.refreshSalt
	}
	saved, err := readSalt(ctx)
	if err != nil {
		// The caller may be anonymous, so the store's error, which names its location, is left out.
		return "", errors.New("this coordinator cannot check for a rotated read token, because the work store is unreadable")
	}
	if len(value) == 0 || saved.parseSequence() > tokenSalt(value).parseSequence() {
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
	if err := s.saved.writeSalt(ctx, salt, store.Store.WriteMetadata); err != nil {
		return fmt.Errorf("save the rotation in the work store: %w", err)
	}
	return s.member.CommitWrites(ctx, replicated.Write{Key: tokenSaltKey, Value: []byte(salt)})
}

// saveReleasedSalt copies a salt that release 36b45491 chose to the work store, unless that has one.
func (s tokenService) saveReleasedSalt(ctx context.Context) {
	var value []byte
	concurrent.PollUntil(ctx, 10*time.Millisecond, func() bool {
		var err error
		value, err = s.member.ReadLocalValue(ctx, tokenSaltKey)
		return err == nil
	})
	if salt := tokenSalt(value); salt != "" && salt.parseSequence() == 0 {
		concurrent.PollUntil(ctx, 5*time.Second, func() bool {
			err := s.saved.writeSalt(ctx, salt, store.Store.CreateMetadata)
			return err == nil || errors.Is(err, store.ErrExists)
		})
	}
}
