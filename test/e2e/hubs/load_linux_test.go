package hubs

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
	"lockbox/test/hubtest"
	"lockbox/test/proctest"
)

var (
	loadCircles   = flag.Int("hub.circles", 40_000, "circles that BenchmarkHubs founds")
	loadOnline    = flag.Int("hub.online", 17_000, "devices that it connects to one hub")
	loadCores     = flag.Int("hub.cores", 4, "cores of each hub")
	loadAtOnce    = flag.Int("hub.atonce", 17_000, "devices that may be connecting at once; this one process does all their handshakes")
	loadTrunk     = flag.Bool("hub.trunk", false, "carry the devices' connections over one socket a hub, instead of a descriptor each")
	loadEvictions = flag.Int("hub.evictions", 1000, "evictions that it makes, at 1,000 a minute")
)

// hubLoad is three hub processes, and a fleet of real hub clients without files.
type hubLoad struct {
	*testing.B
	world   *proctest.World
	hubs    []*proctest.Node
	admin   *admin.Admin
	circles [][]*hubtest.Device
	online  []*hubtest.Device
	trunks  map[string]*trunk
	pinned  atomic.Bool // devices can reach only the first hub
}

// BenchmarkHubs measures a hub against its goals. Run it with -benchtime 1x.
func BenchmarkHubs(b *testing.B) {
	l := newHubLoad(b)
	l.found(*loadCircles)
	l.connect()
	l.evict()
	l.helpdesk()
	l.reportMemory("all")
	if *loadTrunk { // The rest needs flow control, or more cores than the devices have.
		return
	}
	l.relay()
	l.failOver()
	l.refill()
}

func newHubLoad(b *testing.B) *hubLoad {
	l := &hubLoad{B: b, world: proctest.New(b), trunks: map[string]*trunk{}}
	l.start()
	return l
}

func (l *hubLoad) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

func (l *hubLoad) report(value float64, unit string) {
	l.ReportMetric(value, unit)
	fmt.Printf("%10.3f %s\n", value, unit)
}

// timed reports how long a step takes, and the first hub's CPU time for it.
func (l *hubLoad) timed(name string, step func()) {
	start, cpu := time.Now(), l.cpu()
	step()
	l.report(time.Since(start).Seconds(), name+"-s")
	l.report(l.cpu()-cpu, name+"-hub-cpu-s")
}

func (l *hubLoad) proc(hub int, file string) string {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", l.hubs[hub].PID(), file))
	l.check(err)
	return string(data)
}

func (l *hubLoad) cpu() float64 { return l.cpuOf(0) }

func (l *hubLoad) cpuOf(hub int) float64 {
	var user, system float64
	_, err := fmt.Sscan(strings.Join(strings.Fields(l.proc(hub, "stat"))[13:15], " "), &user, &system)
	l.check(err)
	return (user + system) / 100
}

func (l *hubLoad) reportMemory(name string) {
	var kB float64
	_, rest, _ := strings.Cut(l.proc(0, "status"), "VmHWM:")
	_, err := fmt.Sscan(rest, &kB)
	l.check(err)
	l.report(kB/1024, name+"-peak-MiB")
}

func (l *hubLoad) Listen(string) (net.Listener, error) { return nil, syscall.EINVAL }

func (l *hubLoad) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if l.pinned.Load() && addr != l.hubs[0].Addr {
		return nil, syscall.ECONNREFUSED
	}
	if t := l.trunks[addr]; t != nil {
		return t.open(), nil
	}
	return link.TCP{}.Dial(ctx, addr)
}

func (l *hubLoad) adminConfig() admin.Config {
	return admin.Config{Home: l.world.Path("admin"), Secret: identity.RawKey([32]byte{}), Network: link.TCP{}}
}

func (l *hubLoad) start() {
	var addrs []string
	for i := range 3 {
		hub := l.world.Node(fmt.Sprint("hub", i))
		hub.Env = append(hub.Env, fmt.Sprint("GOMAXPROCS=", *loadCores))
		l.hubs, addrs = append(l.hubs, hub), append(addrs, hub.Addr)
	}
	var err error
	l.admin, err = admin.Init(l.adminConfig(), "Example", addrs)
	l.check(err)
	l.Cleanup(func() { _ = l.admin.Close() })
	for _, hub := range l.hubs {
		file, err := l.admin.Operator.HubConfig(hub.Addr)
		l.check(err)
		path := l.world.Path(hub.Name + ".trunk")
		if *loadTrunk {
			hub.Program, hub.Env = os.Args[0], append(hub.Env, trunkVar+"="+path)
		}
		hub.RunHub(l.world.WriteFile(hub.Name+".config", string(file)))
		if *loadTrunk {
			socket, err := net.Dial("unix", path)
			l.check(err)
			l.trunks[hub.Addr] = newTrunk(socket, nil)
		}
	}
	l.awaitCircles(0)
}

func (l *hubLoad) awaitCircles(n int) {
	l.world.Eventually("every hub is ready with every circle", func() error {
		hubs := l.admin.Fleet.Health(l.Context())
		if slices.ContainsFunc(hubs, func(h admin.HubHealth) bool { return h.State != "ready" || h.Circles != n }) {
			return fmt.Errorf("they are %+v", hubs)
		}
		return nil
	})
}

func loadUser(i int) string { return fmt.Sprintf("user%05d@example.com", i) }

// found makes circles of 4.5 devices on average. Each join goes to a hub by itself.
func (l *hubLoad) found(circles int) {
	l.circles = make([][]*hubtest.Device, circles)
	l.timed("found", func() {
		work, ctx := errgroup.WithContext(l.Context())
		work.SetLimit(128)
		for i := range l.circles {
			work.Go(func() error { return l.foundOne(ctx, i) })
		}
		l.check(work.Wait())
		l.awaitCircles(len(l.circles))
	})
	l.reportMemory("logs")
}

func (l *hubLoad) foundOne(ctx context.Context, i int) error {
	enrolment, err := l.admin.Staff.Enrol(loadUser(i))
	if err != nil {
		return err
	}
	founder, err := hubtest.Found("d0", enrolment)
	if err != nil {
		return err
	}
	founder.Start(ctx, l)
	defer founder.Stop()
	l.circles[i] = []*hubtest.Device{founder}
	for n := 1; n < 4+i%2; n++ {
		if err := founder.Flush(ctx); err != nil {
			return err
		}
		d, err := founder.Admit(fmt.Sprint("d", n))
		if err != nil {
			return err
		}
		l.circles[i] = append(l.circles[i], d)
	}
	return founder.Flush(ctx)
}

func (l *hubLoad) awaitDevices(devices []*hubtest.Device, holds func(*hubtest.Device) bool) {
	for _, d := range devices {
		l.world.Eventually("a device has its hub", func() error {
			if !holds(d) {
				return fmt.Errorf("it has %+v", d.Status())
			}
			return nil
		})
	}
}

// connect starts three devices of many circles at once, all on one hub.
func (l *hubLoad) connect() {
	l.pinned.Store(true)
	storm, calm := context.WithCancel(l.Context())
	slowest := make(chan time.Duration)
	go func() { // How long does the storm hold up those who are connected?
		var worst time.Duration
		for ; storm.Err() == nil; time.Sleep(20 * time.Millisecond) {
			start := time.Now()
			l.admin.Fleet.Health(storm)
			worst = max(worst, time.Since(start))
		}
		slowest <- worst
	}()
	l.timed("storm", func() {
		for _, devices := range l.circles[:*loadOnline/3] {
			for _, d := range devices[:3] {
				d.Start(l.Context(), l)
				l.online = append(l.online, d)
				if behind := len(l.online) - *loadAtOnce; behind > 0 {
					l.awaitDevices(l.online[behind-1:behind], (*hubtest.Device).Connected)
				}
			}
		}
		l.awaitDevices(l.online, (*hubtest.Device).Connected)
	})
	calm()
	l.report((<-slowest).Seconds()*1000, "storm-slowest-call-ms")
	cpu := l.cpu()
	time.Sleep(8 * time.Second)
	l.report((l.cpu()-cpu)/8, "idle-hub-cores")
	l.reportMemory("online")
}

// evict times each eviction from when it was due until the last online member has it.
func (l *hubLoad) evict() {
	start := time.Now()
	due := func(i int) time.Time { return start.Add(time.Duration(i) * time.Minute / 1000) }
	var work errgroup.Group
	for i := range *loadEvictions {
		time.Sleep(time.Until(due(i)))
		work.Go(func() error {
			e, err := l.admin.Evictor.Evict(l.Context(), loadUser(i), "d3")
			if err == nil && e.State == admin.Pending {
				err = fmt.Errorf("%s's eviction is pending", e.User)
			}
			if err == nil {
				_, err = l.admin.Evictor.Wait(l.Context(), e)
			}
			return err
		})
	}
	l.check(work.Wait())
	var waits []time.Duration
	for i, devices := range l.circles[:*loadEvictions] {
		var wait time.Duration
		for _, d := range devices[:3] {
			if d.Log().Live(devices[3].ID) {
				l.Fatalf("a device of %s has not seen its eviction", loadUser(i))
			}
			wait = max(wait, d.ChangedAt().Sub(due(i)))
		}
		waits = append(waits, wait)
	}
	slices.Sort(waits)
	l.report(waits[len(waits)/2].Seconds()*1000, "seen-p50-ms")
	l.report(waits[len(waits)*99/100].Seconds()*1000, "seen-p99-ms")
}

// helpdesk times what an admin waits for, in a process that has verified nothing yet.
func (l *hubLoad) helpdesk() {
	ctx := l.Context()
	a, err := admin.Open(l.adminConfig())
	l.check(err)
	defer a.Close()
	var report *admin.Report
	var file bytes.Buffer
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"first-lookup", func() error { _, err := a.Fleet.Devices(ctx, loadUser(1)); return err }},
		{"search", func() error { _, err := a.Fleet.Search(ctx, "r1", 20); return err }},
		{"evictions", func() error { _, err := a.Evictor.Evictions(ctx, ""); return err }},
		{"overview", func() error { _, err := a.Fleet.Overview(ctx); return err }},
		{"all-devices", func() error { _, err := a.Fleet.Devices(ctx, ""); return err }},
		{"audit", func() (err error) {
			if report, err = a.Fleet.Audit(ctx); err == nil {
				err = report.WriteCSV(&file)
			}
			return err
		}},
		{"check-audit", func() error { _, err := report.Check(a.Hubs().Root); return err }},
		{"evict-list", func() error {
			list := "user,device\n"
			for i := range *loadEvictions {
				list += loadUser(len(l.circles)-1-i) + ",d3\n"
			}
			plan, err := a.Evictor.PlanEvictions(ctx, strings.NewReader(list))
			if err == nil {
				err = a.Evictor.EvictAll(ctx, plan)
			}
			if err == nil && slices.ContainsFunc(plan.Outcomes, func(o admin.Outcome) bool { return o.State != admin.Accepted }) {
				err = errors.New("a row of the list was not accepted")
			}
			return err
		}},
	} {
		start := time.Now()
		l.check(step.run())
		l.report(time.Since(start).Seconds()*1000, step.name+"-ms")
	}
}

// relay sends a gigabyte through the hub, whose limit is 1,000 Mbit/s.
func (l *hubLoad) relay() {
	from, to := l.circles[0][0], l.circles[0][1]
	near, err := from.DialRelay(l.Context(), to.ID)
	l.check(err)
	far := <-to.Streams
	defer far.Close()
	l.timed("relay-GB", func() {
		go func() {
			defer near.Close()
			for range 1000 {
				_, _ = near.Write(make([]byte, 1_000_000)) // The reader counts what arrives.
			}
		}()
		if n, _ := io.Copy(io.Discard, far); n != 1e9 {
			l.Fatalf("%d bytes were relayed", n)
		}
	})
}

// failOver freezes the hub, which is slower to notice than a crash.
func (l *hubLoad) failOver() {
	l.pinned.Store(false)
	start := time.Now()
	l.hubs[0].Pause()
	l.awaitDevices(l.online, func(d *hubtest.Device) bool { hub := d.Status().Hub; return hub != "" && hub != l.hubs[0].Addr })
	l.report(time.Since(start).Seconds(), "failover-s")
}

func (l *hubLoad) refill() {
	for _, name := range []string{"restart", "refill"} {
		if l.hubs[0].Kill(); name == "refill" {
			l.check(os.RemoveAll(l.hubs[0].Home))
		}
		before, start := len(l.hubs[0].Log()), time.Now()
		l.hubs[0].Up()
		l.world.Eventually("the hub is ready", func() error {
			if log := l.hubs[0].Log()[before:]; !strings.Contains(log, fmt.Sprint("msg=ready circles=", len(l.circles))) {
				return fmt.Errorf("it has logged %s", log)
			}
			return nil
		})
		l.report(time.Since(start).Seconds(), name+"-s")
		l.report(l.cpu(), name+"-hub-cpu-s")
		l.reportMemory(name)
	}
}
