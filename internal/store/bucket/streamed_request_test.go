package bucket

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestStreamedRequestDoesNotWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRequester(store.Options{})
		for ctx, cancel := context.WithTimeout(t.Context(), time.Second); ; {
			if _, err := r.throttle.AcquireSlot(ctx, "key", false); err != nil {
				cancel()
				break
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		body, _ := createPartBody()
		require.NoError(t, r.RunRequest(ctx, body.describeStream().DescribeWrite("key"),
			func(context.Context) error { return nil }))
	})
}

var errDiscarded = errors.New("discarded")

type discardedContent struct{}

func (discardedContent) ReadAt([]byte, int64) (int, error) { return 0, errDiscarded }

func TestStreamThatCannotBeRepeatedNamesTheErrorOfItsRequest(t *testing.T) {
	r := newRequester(store.Options{})
	r.ClassifyError = func(error) error { return nil }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body, _ := createPartBody()
	body.cancelRequest = cancel
	content := body.describeStream()
	require.Error(t, r.RunRequest(ctx, content.DescribeWrite("key"), func(context.Context) error {
		if _, err := io.Copy(io.Discard, content.NewReader()); err != nil {
			return err
		}
		body.content = discardedContent{}
		return errors.New("SlowDown")
	}))
	err := body.Close()
	require.ErrorIs(t, err, errDiscarded)
	require.ErrorContains(t, err, "SlowDown")
}
