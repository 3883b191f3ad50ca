// Package player is one process of a run: a hub, or some devices. They are the
// product's own code, given the lab's network and disk. Each device follows
// the plan by the clock, and the process writes what happens to its output.
package player

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

const (
	// poll is how often a process looks at its devices, during setup and at the end.
	poll = 250 * time.Millisecond
	// heavyAtOnce bounds the devices that are busy with setup or the final scan.
	heavyAtOnce = 16
	// gcPercent is for a process of devices, unless GOGC is set. A real device lets its heap grow by 48 MB between
	// collections. At Go's own 100, each of these would have a hundredth of that, and collect a hundred times as often.
	gcPercent = 300
	// mostHuge bounds the heap that is in huge pages, which is otherwise one for each device.
	mostHuge = 2 << 30
)

type player struct {
	stage.Brief
	plan    *plan.Plan
	layout  *stage.Layout
	clock   *plan.Clock
	network *faultnet.Switch
	fail    context.CancelCauseFunc
	// finish is closed when the shard asks for the final state.
	finish chan struct{}
	heavy  chan struct{}
	poller stage.Poller

	outputMu sync.Mutex
	output   io.Writer
}

// errDismissed ends a process whose shard has gone, or no longer needs it.
var errDismissed = errors.New("dismissed")

// Play follows the orders of a shard until they end. The socket is the real
// one at which the process's parties are reached.
func Play(ctx context.Context, socket net.Listener, packets *net.UDPConn, orders io.Reader, output io.Writer) error {
	defer socket.Close()
	defer packets.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	decoder := json.NewDecoder(orders)
	var first stage.Order
	if err := decoder.Decode(&first); err != nil || first.Brief == nil {
		return errors.Join(errors.New("the first order is no brief"), err)
	}
	p := &player{
		Brief: *first.Brief, plan: plan.New(first.Brief.Workload), clock: plan.NewClock(), fail: fail,
		finish: make(chan struct{}), heavy: make(chan struct{}, heavyAtOnce), output: output,
	}
	p.layout = stage.NewLayout(p.plan, p.Setting)
	p.network = p.Network(p.plan, p.layout, p.clock)
	p.check(p.network.ServePackets(packets))
	p.obey(first)
	go p.listen(decoder)
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if p.Profile {
		profiling.Go(func() { p.check(p.profile(ctx)) })
	}

	parties := p.layout.Parties(int(p.Seat.Shard))[p.Seat.Process]
	serve := func() { p.check(p.network.Serve(socket)) }
	if parties[0].IsDevice() {
		p.check(p.playDevices(ctx, parties, serve))
	} else {
		go serve()
		p.check(p.playHub(ctx, parties[0]))
	}
	if err := context.Cause(ctx); !errors.Is(err, errDismissed) && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// check ends the process if err is an error.
func (p *player) check(err error) {
	if err != nil {
		p.fail(err)
	}
}

func (p *player) listen(orders *json.Decoder) {
	for {
		var order stage.Order
		if orders.Decode(&order) != nil {
			p.fail(errDismissed)
			return
		}
		p.obey(order)
	}
}

func (p *player) obey(order stage.Order) {
	if !order.Zero.IsZero() {
		p.clock.Start(order.Zero)
	}
	if order.Finish {
		close(p.finish)
	}
}

// untilFinish returns a context that also ends when the shard asks for the final state.
func (p *player) untilFinish(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-p.finish:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

func (p *player) write(line []byte) {
	p.outputMu.Lock()
	defer p.outputMu.Unlock()
	_, err := p.output.Write(line)
	p.check(err)
}

// emit returns once the event would outlive a kill.
func (p *player) emit(e record.Event) {
	if e.At == 0 {
		e.At = p.clock.Now()
	}
	p.write(e.Line())
}

func (p *player) tell(status stage.Status) {
	line, err := json.Marshal(status)
	p.check(err)
	p.write(fmt.Appendf(nil, "%c%s\n", stage.StatusMark, line))
}

// takeTurn runs heavy work, unless ctx ends first.
func (p *player) takeTurn(ctx context.Context, work func() error) error {
	select {
	case p.heavy <- struct{}{}:
		defer func() { <-p.heavy }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// playDevices runs the devices until the shard has their final state.
func (p *player) playDevices(ctx context.Context, parties []faultnet.Party, serve func()) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	useHugePages(min(len(parties)<<21, mostHuge))
	desk := &Desk{actors: map[faultnet.Party]*actor{}}
	var actors []*actor
	for _, party := range parties {
		a := newActor(ctx, p, party)
		if err := os.MkdirAll(a.dir, 0o700); err != nil {
			return err
		}
		desk.actors[party], actors = a, append(actors, a)
	}
	if err := stage.ServeDesk(ctx, p.network, desk); err != nil {
		return err
	}
	go serve()
	go p.recordUsage(ctx, fmt.Sprint("devices ", p.Seat.Process), func() int { return len(actors) })
	var all, dormant sync.WaitGroup
	setups, returns := newTurns(turnsAtOnce), newTurns(turnsAtOnce)
	if p.From != "" { // Most of a start is waiting.
		setups = newTurns(8 * turnsAtOnce)
	}
	if p.AllAtOnce {
		returns = newTurns(len(actors))
	}
	playing, cancel := p.untilFinish(ctx)
	defer cancel()
	for _, a := range actors {
		if p.Workload.HasDays() && a.slot < a.circle.Founders {
			a.setupTurn = setups.next()
		}
		p.check(a.Start())
		if a.circle.Dormant(a.slot) {
			turn := returns.next()
			dormant.Go(func() { p.check(a.hibernate(playing, turn)) })
		}
		if faults := stage.Stops(a.circle, a.slot); !p.Signals && len(faults) > 0 {
			all.Go(func() { p.check(stage.Endure(ctx, p.clock, a, faults)) })
		}
	}
	p.reportSetup(ctx, actors)
	all.Wait()
	dormant.Wait()
	p.reportStandings(ctx, actors)
	for _, a := range actors {
		all.Go(func() { a.end(ctx) })
	}
	all.Wait()
	return nil
}

func (p *player) reportSetup(ctx context.Context, actors []*actor) {
	for p.clock.Now() == plan.Setup && pace.Sleep(ctx, poll) {
		count, example := 0, ""
		for _, a := range actors {
			if why := a.life.Load().waiting.Load(); why != nil {
				count, example = count+1, fmt.Sprintf("%v %s", a, *why)
			}
		}
		if count == 0 {
			break
		}
		p.tell(stage.Status{Waiting: fmt.Sprintf("%s, and %d more", example, count-1)})
	}
	p.tell(stage.Status{})
}

// afterReturn is when the lab's own work after the load may begin. That costs more than the
// return of the offline devices, whose waits are timed, so it gives them a start.
func (p *player) afterReturn() time.Duration {
	end := p.Workload.Duration.Time()
	return end + min(end/10, p.Workload.Settle.Time()/2)
}

// reportStandings lists every folder again and again, for at most a fifth of its time.
func (p *player) reportStandings(ctx context.Context, actors []*actor) {
	for p.clock.Until(ctx, p.afterReturn()) {
		began, status := time.Now(), stage.Status{Over: true}
		for _, a := range actors {
			status.Standings = append(status.Standings, a.standing())
		}
		p.tell(status)
		select {
		case <-p.finish:
			return
		case <-time.After(max(2*poll, 4*time.Since(began))):
		}
	}
}
