// Package pipeline runs the stages of a stream concurrently, in order and in bounded memory.
package pipeline

import (
	"context"
	"errors"
	"iter"
	"sync"
)

// Stream passes its values to emit, one at a time, and stops at the first error, which it returns.
type Stream[T any] func(ctx context.Context, emit func(T) error) error

// StreamSlice returns a stream of values.
func StreamSlice[T any](values []T) Stream[T] {
	return func(_ context.Context, emit func(T) error) error {
		for _, value := range values {
			if err := emit(value); err != nil {
				return err
			}
		}
		return nil
	}
}

// StreamIterator returns a stream of values, which ends at their first error.
func StreamIterator[T any](values iter.Seq2[T, error]) Stream[T] {
	return func(_ context.Context, emit func(T) error) error {
		for value, err := range values {
			if err == nil {
				err = emit(value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// Batch groups consecutive values. A batch ends when it has maxCount values or their total size reaches targetSize.
func Batch[T any](input Stream[T], maxCount, targetSize int, getSize func(T) int) Stream[[]T] {
	return BatchWithAllocator(input, maxCount, targetSize, getSize, func(count int) []T { return make([]T, 0, count) })
}

// BatchWithAllocator is Batch with a function that returns the empty slice for each batch after the first.
func BatchWithAllocator[T any](
	input Stream[T], maxCount, targetSize int, getSize func(T) int, allocateBatch func(previousCount int) []T,
) Stream[[]T] {
	return func(ctx context.Context, emit func([]T) error) error {
		var batch []T
		totalSize := 0
		err := input(ctx, func(value T) error {
			batch = append(batch, value)
			totalSize += getSize(value)
			if len(batch) < maxCount && totalSize < targetSize {
				return nil
			}
			full := batch
			batch = allocateBatch(len(full))
			totalSize = 0
			return emit(full)
		})
		if err != nil || len(batch) == 0 {
			return err
		}
		return emit(batch)
	}
}

type result[T any] struct {
	value T
	err   error
}

// Map applies transform to at most concurrency values ahead of the consumer, and preserves their order.
// An error is returned after the values that precede it. No goroutine outlives the stream.
func Map[In, Out any](input Stream[In], concurrency int, transform func(context.Context, In) (Out, error)) Stream[Out] {
	return func(ctx context.Context, emit func(Out) error) error {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()

		futures := make(chan chan result[Out], concurrency)
		var inputErr error
		workers.Go(func() {
			defer close(futures)
			inputErr = input(ctx, func(value In) error {
				future := make(chan result[Out], 1)
				select {
				case futures <- future:
					workers.Go(func() {
						output, err := transform(ctx, value)
						future <- result[Out]{output, err}
					})
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		})
		for future := range futures {
			output := <-future
			if output.err != nil {
				return output.err
			}
			if err := emit(output.value); err != nil {
				return err
			}
		}
		return inputErr
	}
}

// RunEach calls action for the values of input as Map does, and returns the first error in order.
func RunEach[T any](
	ctx context.Context, input Stream[T], concurrency int, action func(context.Context, T) error,
) error {
	results := Map(input, concurrency, func(ctx context.Context, value T) (struct{}, error) {
		return struct{}{}, action(ctx, value)
	})
	return results(ctx, func(struct{}) error { return nil })
}

// Prefetch runs input in its own goroutine, at most count values ahead of the consumer.
func Prefetch[T any](input Stream[T], count int) Stream[T] {
	return Map(input, count, func(_ context.Context, value T) (T, error) { return value, nil })
}

var errStopped = errors.New("iteration stopped by the consumer")

// Iterate adapts the stream to an iterator. An error is the last element.
func (s Stream[T]) Iterate(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		stopped := false
		err := s(ctx, func(value T) error {
			stopped = !yield(value, nil)
			if stopped {
				return errStopped
			}
			return nil
		})
		if err != nil && !stopped {
			var zero T
			yield(zero, err)
		}
	}
}
