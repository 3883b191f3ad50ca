package shard

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// leaveSetup shuts all down, and closes the record to show that the setup is whole.
func (s *shard) leaveSetup(ctx context.Context) error {
	if len(s.Hosts) > 1 { // The others have yet to hear that this one is ready.
		pace.Sleep(ctx, sharedLead)
	}
	s.devicesThenHubs(func(p *process) { p.dismiss(stall) })
	if err := ctx.Err(); err != nil {
		return err
	}
	s.emit(record.Event{Kind: record.Closed})
	return s.tape.Seal()
}

// copySetup copies the homes of an earlier setup, if there is one, and returns what its record says of their files and logs.
func (s *shard) copySetup() ([]*record.Event, error) {
	if s.From == "" {
		return nil, nil
	}
	f, err := os.Open(s.From.Record(s.Shard))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	earlier, err := record.ReadShard(f)
	switch {
	case err != nil:
		return nil, err
	case !earlier.Whole || slices.ContainsFunc(earlier.Events, func(e *record.Event) bool { return e.At != plan.Setup }):
		return nil, errors.New("it is not a setup that --only-setup has finished")
	case !reflect.DeepEqual(earlier.Workload, s.Workload) || earlier.Shards != max(1, len(s.Hosts)) || earlier.Hubs != s.Hubs || earlier.HubsApart != s.HubsApart:
		return nil, errors.New("it was set up for another workload, seed, scale or rate, or for other hosts or hubs")
	}
	devices, err := filepath.Glob(filepath.Join(filepath.Dir(s.From.Device(0, 0)), "*"))
	var copies errgroup.Group
	copies.SetLimit(runtime.GOMAXPROCS(0))
	for _, from := range append(devices, filepath.Dir(s.From.Hub(0)), s.From.Admin()) {
		copies.Go(func() error { return s.copyHome(from) })
	}
	kept := slices.DeleteFunc(earlier.Events, func(e *record.Event) bool { return e.Kind != record.Seeded && e.Kind != record.Logged })
	return kept, errors.Join(err, copies.Wait())
}

// copyHome passes over one that this shard did not have.
func (s *shard) copyHome(from string) error {
	name, err := filepath.Rel(string(s.From), from)
	if _, absent := os.Stat(from); err != nil || errors.Is(absent, fs.ErrNotExist) {
		return err
	}
	return fs.WalkDir(os.DirFS(string(s.From)), filepath.ToSlash(name), func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(string(s.Dir), name), 0o700)
		}
		return copyFile(filepath.Join(string(s.From), name), filepath.Join(string(s.Dir), name))
	})
}

// copyFile gives no room to the zeros at a file's end, as os.CopyFS would.
func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(to, bytes.TrimRight(data, "\x00"), 0o600), os.Truncate(to, int64(len(data))))
}
