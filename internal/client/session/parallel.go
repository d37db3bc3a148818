package session

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// TransferConcurrency is the number of fragments that one call has in flight.
const TransferConcurrency = 8

// RunParallel calls task for each item, TransferConcurrency at a time, and returns the first error.
func RunParallel[Item any](ctx context.Context, items []Item, task func(context.Context, Item) error) error {
	return RunWithConcurrency(ctx, TransferConcurrency, items, task)
}

// RunWithConcurrency is RunParallel with at most concurrency calls of task at a time.
func RunWithConcurrency[Item any](ctx context.Context, concurrency int, items []Item, task func(context.Context, Item) error) error {
	if len(items) == 1 {
		return task(ctx, items[0])
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			if err := groupContext.Err(); err != nil {
				return errcode.New(errcode.Unavailable, "transfer stopped: %v", err)
			}
			return task(groupContext, item)
		})
	}
	return group.Wait()
}
