// Package shard runs one machine's share of a workload. It starts the
// processes that play the hubs and devices, signals them where the plan says
// so, and keeps their record.
//
// Each shard works out its share from the plan, and they ask one another only
// whether setup is over. The first also plays the admin, says when the run has
// settled, and keeps a copy of every record.
package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// Config is what one shard needs.
type Config struct {
	// Setting's Hosts is empty for a run on one machine.
	stage.Setting
	Shard int
	Dir   stage.Dir
	// Start is when the load starts. If it is zero, the load starts as soon
	// as every shard's setup is over.
	Start time.Time
	// Destroyed is how many other shards may vanish.
	Destroyed int
	// HubCores, unless 0, is the most that each hub may use.
	HubCores int
	// NoRescues has the admin turn them off before the circles are set up.
	NoRescues bool
	// OnlySetup ends the run before its load, with every device and hub shut down.
	OnlySetup bool
	// Command starts a process that calls player.Play.
	Command []string
	// Progress gets a line for each phase, and the processes' logs.
	Progress io.Writer
}

type shard struct {
	Config
	plan      *plan.Plan
	layout    *stage.Layout
	clock     *plan.Clock
	tape      *tape
	earlier   []*record.Event // of the setup that was copied
	processes []*process
	brief     stage.Brief
	fail      context.CancelCauseFunc
	tasks     sync.WaitGroup
	office    *office // nil but on the first shard

	mu   sync.Mutex
	news News
}

// Run runs the shard to the end. On the first shard it returns the paths of
// all the records, and on any other none, as it does after only a setup.
func Run(ctx context.Context, cfg Config) (records []string, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	s := &shard{Config: cfg, plan: plan.New(cfg.Workload), clock: plan.NewClock(), fail: fail}
	release, err := s.open(ctx)
	if err == nil {
		records, err = s.run(ctx)
	}
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	fail(nil)
	release()
	return records, err
}

// open claims the directory and the ports. The caller calls release, even
// after an error.
func (s *shard) open(ctx context.Context) (release func(), err error) {
	var closers []io.Closer
	release = func() {
		s.tasks.Wait()
		for _, p := range s.processes {
			p.dismiss(dismissWait)
		}
		for _, c := range slices.Backward(closers) {
			_ = c.Close() // whatever mattered has been read back already
		}
	}
	if err := os.MkdirAll(string(s.Dir), 0o700); err != nil {
		return release, err
	}
	if err := os.Mkdir(filepath.Dir(s.Dir.Device(0, 0)), 0o700); err != nil {
		return release, fmt.Errorf("give a directory that no run has used: %w", err)
	}
	if s.tape, err = newTape(s.Dir.Record(s.Shard)); err != nil {
		return release, err
	}
	closers = append(closers, s.tape)
	if s.earlier, err = s.copySetup(); err != nil {
		return release, fmt.Errorf("start from %s: %w", s.From, err)
	}
	desk, err := s.listen(0)
	if err != nil {
		return release, err
	}
	closers = append(closers, desk)
	if len(s.Hosts) == 0 {
		s.Hosts = []string{desk.Addr().String()}
	}
	s.layout = stage.NewLayout(s.plan, s.Setting)
	s.brief = stage.Brief{Setting: s.Setting, Dir: s.Dir}
	for i, parties := range s.layout.Parties(s.Shard) {
		p, err := s.newProcess(i, parties)
		if err != nil {
			return release, err
		}
		s.processes = append(s.processes, p)
		s.news.Addresses = append(s.news.Addresses, p.address)
	}
	network := s.brief.Network(s.plan, s.layout, s.clock)
	if s.Shard == 0 {
		if s.office, err = openOffice(s, network); err != nil {
			return release, err
		}
		closers = append(closers, s.office)
	}
	err = stage.ServeDesk(ctx, network, &Desk{s})
	go func() { s.check(network.Serve(desk)) }()
	return release, err
}

// check ends the run if err is an error.
func (s *shard) check(err error) {
	if err != nil {
		s.fail(err)
	}
}

func (s *shard) run(ctx context.Context) ([]string, error) {
	began := time.Now()
	fsync, err := timeFsync(string(s.Dir))
	if err != nil {
		return nil, err
	}
	s.emit(record.Event{Kind: record.Opened, Run: &record.Run{
		Version: record.Version, Workload: s.Workload, Shard: s.Shard, Shards: len(s.Hosts),
		Hubs: s.Hubs, HubsApart: s.HubsApart, Processes: s.Signals, Mount: s.Mount, Freeze: s.Freeze, Fsync: fsync,
	}})
	for _, e := range s.earlier {
		s.tape.Add(e.Line())
	}
	if err := s.setUp(ctx); err != nil {
		return nil, err
	} else if s.OnlySetup {
		s.say("setup took %.1f s", time.Since(began).Seconds())
		return nil, s.leaveSetup(ctx)
	}
	s.say("setup took %.1f s; the load starts at %s and lasts %v", time.Since(began).Seconds(), s.clock.Zero().Format(time.RFC3339), s.Workload.Duration.Time())
	copies := s.copyRecords(ctx)
	s.tasks.Go(func() { s.tick(ctx) })
	if s.office != nil {
		s.office.evictOnTime(ctx)
	}
	var faults sync.WaitGroup
	for _, p := range s.processes {
		faults.Go(func() { s.check(stage.Endure(ctx, s.clock, p, p.faults)) })
		faults.Go(func() { p.slowDown(ctx) })
	}
	faults.Wait()
	s.settle(ctx)
	s.say("collecting the final state, %.1f s after the load", (s.clock.Now() - s.Workload.Duration.Time()).Seconds())
	s.finish(ctx)
	s.emit(record.Event{Kind: record.Closed})
	if err := errors.Join(s.tape.Seal(), ctx.Err()); err != nil {
		return nil, err
	}
	return copies()
}

func (s *shard) say(format string, args ...any) { fmt.Fprintf(s.Progress, format+"\n", args...) }

func (s *shard) emit(e record.Event) {
	e.At = s.clock.Now()
	s.tape.Add(e.Line())
}

// tick shows in the record how long the machine lived.
func (s *shard) tick(ctx context.Context) {
	for pace.Sleep(ctx, poll) {
		s.emit(record.Event{Kind: record.Ticked})
		s.check(s.tape.Flush())
	}
}

// finish collects each process's final state, and waits for it to end.
func (s *shard) finish(ctx context.Context) {
	s.publish(func(n *News) { n.Finished = true })
	s.devicesThenHubs(func(p *process) { p.finish(ctx) })
}

func (s *shard) devicesThenHubs(do func(*process)) {
	for _, hubs := range []bool{false, true} {
		var all sync.WaitGroup
		for _, p := range s.processes {
			if p.parties[0].IsDevice() != hubs {
				all.Go(func() { do(p) })
			}
		}
		all.Wait()
	}
}

// listen opens the shard's n-th port: any free one on loopback for a run on
// one machine, and else the n-th after the one in the host list.
func (s *shard) listen(n int) (*net.TCPListener, error) {
	if len(s.Hosts) <= 1 {
		return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	}
	addr, err := net.ResolveTCPAddr("tcp", s.Hosts[s.Shard])
	if err != nil {
		return nil, err
	}
	addr.Port += n
	return net.ListenTCP("tcp", addr)
}

// timeFsync measures the median time of a small write and its fsync.
func timeFsync(dir string) (time.Duration, error) {
	const tries, size = 31, 4096
	f, err := os.CreateTemp(dir, "fsync")
	if err != nil {
		return 0, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	times := make([]time.Duration, tries)
	for i := range times {
		began := time.Now()
		_, err := f.WriteAt(make([]byte, size), 0)
		if err = errors.Join(err, f.Sync()); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times)
	return times[tries/2], nil
}

func hubAddresses(hubs int) []string {
	addresses := make([]string, hubs)
	for i := range addresses {
		addresses[i] = faultnet.Hub(i).Addr().String()
	}
	return addresses
}
