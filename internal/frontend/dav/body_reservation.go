package dav

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// bodyBudget bounds the bodies above maxLockedBodyBytes that are held in memory.
type bodyBudget struct {
	sharedBytes *semaphore.Weighted
	// overflowSlot admits one body that has outgrown sharedBytes. It needs nothing more, so growing bodies cannot deadlock.
	overflowSlot *semaphore.Weighted
}

func newBodyBudget() bodyBudget {
	return bodyBudget{sharedBytes: semaphore.NewWeighted(format.MaxWriteSize), overflowSlot: semaphore.NewWeighted(1)}
}

// bodyReservation is one body's part of a bodyBudget.
type bodyReservation struct {
	budget          bodyBudget
	byteCount       int64
	hasOverflowSlot bool
}

// reserveOnce is for a body whose length is known.
func (r *bodyReservation) reserveOnce(ctx context.Context, byteCount int64) error {
	err := r.budget.sharedBytes.Acquire(ctx, byteCount)
	if err == nil {
		r.byteCount = byteCount
	}
	return err
}

// growTo raises the reservation to at least byteCount.
func (r *bodyReservation) growTo(ctx context.Context, byteCount int64) error {
	if r.hasOverflowSlot {
		return nil
	}
	if r.budget.sharedBytes.TryAcquire(byteCount - r.byteCount) {
		r.byteCount = byteCount
		return nil
	}
	err := r.budget.overflowSlot.Acquire(ctx, 1)
	if err == nil {
		r.releaseAll()
		r.hasOverflowSlot = true
	}
	return err
}

func (r *bodyReservation) releaseAll() {
	r.budget.sharedBytes.Release(r.byteCount)
	if r.hasOverflowSlot {
		r.budget.overflowSlot.Release(1)
	}
	r.byteCount, r.hasOverflowSlot = 0, false
}
