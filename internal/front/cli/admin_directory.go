package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/directory"
	"lockbox/internal/front/adminapi"
	"lockbox/internal/front/scim"
)

const (
	maxGrace       = 3650 * 24 * time.Hour
	maxPerHour     = 10000
	directoryRetry = 2 * time.Second
)

// A grace is a duration that may also be written in days.
type grace time.Duration

func (g *grace) UnmarshalText(b []byte) error {
	d, err := parseSpan(string(b))
	if err != nil || d < time.Second || d > maxGrace {
		return fmt.Errorf("%q is not a time such as 36h or 14d, from 1s to %.0fd", b, maxGrace.Hours()/24)
	}
	*g = grace(d)
	return nil
}

type directoryFlags struct {
	OffboardAfter   grace `default:"14d" placeholder:"DURATION" help:"How long someone whom the directory has deactivated stays suspended before they are offboarded. Default: 14d."`
	OffboardPerHour int   `default:"20" placeholder:"N" help:"The most people to offboard for the directory in an hour. Default: 20."`
}

func (s serving) admitsDirectory() error {
	tokens, err := adminapi.TokensIn(s.home).List()
	if err == nil && !slices.ContainsFunc(tokens, func(t adminapi.Token) bool { return t.Role == adminapi.SCIM && t.Revoked.IsZero() }) {
		return errors.New("the directory has no token, so it could not take a suspension back: run `lockbox admin tokens add NAME --role scim`")
	}
	return err
}

// mountDirectory leaves the rest of the server running if the directory cannot be followed, and keeps trying.
func (f *directoryFlags) mountDirectory(_ context.Context, s serving) error {
	staff := s.admin.Staff
	if f.OffboardPerHour < 1 || f.OffboardPerHour > maxPerHour {
		return usageError(fmt.Errorf("--offboard-per-hour must be from 1 to %d", maxPerHour))
	} else if err := staff.MayOffboard(f.OffboardPerHour); err != nil && staff.MayOffboard(1) == nil {
		return usageError(fmt.Errorf("--offboard-per-hour: %w", err))
	}
	var mu sync.Mutex
	var d *directory.Directory
	open := func() (_ *directory.Directory, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err = staff.MayOffboard(1); err == nil && d == nil {
			d, err = directory.Open(s.home, staff, directory.Options{Grace: time.Duration(f.OffboardAfter), PerHour: f.OffboardPerHour, Log: s.log, Now: time.Now, Admitted: s.admitsDirectory})
		}
		if err != nil {
			return nil, fmt.Errorf("this server cannot follow a directory: %w", err)
		}
		return d, nil
	}
	if _, err := open(); err != nil && staff.MayOffboard(1) == nil {
		s.log.Warn("SCIM is not served", "error", err)
	}
	s.Handle(scim.Prefix+"/", adminapi.SCIM, scim.Handler(open))
	s.Background(func(ctx context.Context) error {
		for again := true; again; again = pace.Sleep(ctx, directoryRetry) {
			if d, err := open(); err == nil {
				d.Run(ctx)
				break
			}
		}
		return nil
	})
	return nil
}
