package hub

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/hub/dossier"
	"lockbox/internal/hub/wire"
)

const (
	compareEvery = time.Second
	// pullsAtOnce hides the round trips, and spreads verifying over the cores.
	pullsAtOnce = 8
)

// pull takes whatever another hub holds and this one lacks, and reports whether
// that hub was ready and whole.
func (s *store) pull(ctx context.Context, peer *wire.Caller) (ready bool, err error) {
	_, root := s.sums()
	theirs, err := wire.Call[wire.Sums](ctx, peer, &wire.Compare{Root: root})
	switch {
	case err != nil:
		return false, err
	case len(theirs.Buckets) == 0:
		return theirs.Ready, nil
	case len(theirs.Buckets) != wire.Buckets:
		return false, wire.ErrUnexpected
	}
	// Each peer is asked in its own order, and a bucket that another is filling
	// is left until last, so an emptied hub fetches each log about once.
	pulls, ctx := errgroup.WithContext(ctx)
	pulls.SetLimit(pullsAtOnce)
	for i, order := 0, rand.Perm(wire.Buckets); i < len(order); i++ {
		bucket := order[i]
		if sum := theirs.Buckets[bucket]; sum == (dossier.Digest{}) || sum == s.sum(bucket) {
			continue
		}
		pulling := &s.buckets[bucket].pulling
		if i < wire.Buckets && pulling.Load() > 0 {
			order = append(order, bucket)
			continue
		}
		pulling.Add(1)
		pulls.Go(func() error { defer pulling.Add(-1); return s.pullBucket(ctx, peer, bucket) })
	}
	return theirs.Ready, pulls.Wait()
}

func (s *store) pullBucket(ctx context.Context, peer *wire.Caller, bucket int) error {
	request := &wire.Pull{Bucket: uint16(bucket)}
	for d := range s.dossiers(bucket) {
		request.Have = append(request.Have, wire.HaveOf(d))
	}
	for {
		page, err := wire.Call[wire.Updates](ctx, peer, request)
		if err != nil {
			return err
		}
		s.metrics.pulled.Add(int64(len(page.Updates)))
		for _, u := range page.Updates {
			if err := s.room(u.Circle).merge(u, false); err != nil {
				s.metrics.rejected.Add(1)
				s.log.Warn("left out part of what a hub sent", "circle", u.Circle.String(), "err", err)
			}
			request.After = u.Circle
		}
		if !page.More {
			return nil
		}
	}
}
