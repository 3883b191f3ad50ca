package shard

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// process is a seat on this shard, through all its kills and restarts. It
// implements stage.Victim. One goroutine at a time uses it, apart from slowDown's.
type process struct {
	s       *shard
	index   int
	parties []faultnet.Party
	faults  []plan.Fault
	address string
	// The sockets stay open here, so that the port is still free after a kill.
	socket, packets *os.File
	status          atomic.Pointer[stage.Status]
	child           *child
	brake           brake
}

// child is one running process.
type child struct {
	cmd      *exec.Cmd
	orders   io.WriteCloser
	expected atomic.Bool // its end is no surprise
	ended    chan struct{}
}

func (s *shard) newProcess(index int, parties []faultnet.Party) (*process, error) {
	l, err := s.listen(1 + index)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(l.Addr().(*net.TCPAddr).AddrPort()))
	if errors.Is(err, syscall.EADDRINUSE) && len(s.Hosts) <= 1 {
		return s.newProcess(index, parties) // on another free port
	} else if err != nil {
		return nil, err
	}
	defer udp.Close()
	p := &process{s: s, index: index, parties: parties}
	host, _, _ := net.SplitHostPort(s.Hosts[s.Shard]) // listen has accepted it
	p.address = net.JoinHostPort(host, strconv.Itoa(l.Addr().(*net.TCPAddr).Port))
	if first := parties[0]; !first.IsDevice() {
		p.faults = s.plan.HubFaults(int(first.Slot), s.Hubs, s.Freeze)
	} else if s.Signals {
		p.faults = stage.Stops(s.plan.Circles[first.Circle], int(first.Slot))
	}
	if p.socket, err = l.File(); err == nil {
		p.packets, err = udp.File()
	}
	return p, err
}

func (p *process) Start() error {
	c := &child{cmd: exec.Command(p.s.Command[0], p.s.Command[1:]...), ended: make(chan struct{})}
	c.cmd.Stderr, c.cmd.ExtraFiles = p.s.Progress, []*os.File{p.socket, p.packets}
	if cores := p.cores(); cores > 0 {
		c.cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	}
	output, err := c.cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if c.orders, err = c.cmd.StdinPipe(); err != nil {
		return err
	}
	if err := c.cmd.Start(); err != nil {
		return err
	}
	p.child = c
	p.brake.fit(c.cmd.Process)
	p.status.Store(&stage.Status{Waiting: "a process that is starting"})
	go p.follow(c, output)
	brief := p.s.brief
	brief.Seat = stage.Seat{Shard: int32(p.s.Shard), Process: int32(p.index)}
	p.order(stage.Order{Brief: &brief, Zero: p.s.clock.Zero()})
	return nil
}

// cores returns how many the process may use, or 0 for all. Processes that are full of devices share them out,
// since each would otherwise spend a fifth of its time on waking threads that find nothing to do.
func (p *process) cores() int {
	if !p.parties[0].IsDevice() {
		return p.s.HubCores
	} else if p.s.Signals || p.s.Mount {
		return 0
	}
	sharers := len(p.s.withDevices())
	return max(2, (runtime.GOMAXPROCS(0)+sharers-1)/sharers) // With one, a garbage collection would stall them all.
}

func (s *shard) withDevices() []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return !p.parties[0].IsDevice() })
}

func (p *process) order(o stage.Order) {
	_ = json.NewEncoder(p.child.orders).Encode(o) // follow reports a process that has gone
}

// follow copies a child's events to the tape. What it wrote to the pipe
// outlives a kill, and half a line is dropped.
func (p *process) follow(c *child, output io.Reader) {
	defer close(c.ended)
	lines := bufio.NewReaderSize(output, 1<<14)
	for line, err := lines.ReadBytes('\n'); err == nil; line, err = lines.ReadBytes('\n') {
		if line[0] != stage.StatusMark {
			p.s.tape.Add(line)
			continue
		}
		status := new(stage.Status)
		p.s.check(json.Unmarshal(line[1:], status))
		p.status.Store(status)
	}
	err := c.cmd.Wait()
	if c.expected.Load() {
		return
	}
	if err != nil {
		err = fmt.Errorf("process %d, which runs %v and %d more, stopped: %w", p.index, p.parties[0], len(p.parties)-1, err)
		// The run goes on without a hub, so that one can be killed by hand.
		if p.parties[0].IsDevice() || p.s.clock.Now() < 0 {
			p.s.fail(err)
		}
		p.s.emit(record.Event{Kind: record.Ticked, Err: err.Error()})
	}
	p.status.Store(&stage.Status{Over: true})
}

// note records what a signal does to a device.
func (p *process) note(kind record.Kind, disk plan.Disk) {
	if d := p.parties[0]; d.IsDevice() {
		p.s.emit(record.Event{Kind: kind, Circle: int(d.Circle), Slot: int(d.Slot), Disk: disk})
	}
}

func (p *process) Kill(disk plan.Disk) error {
	p.child.expected.Store(true)
	if err := p.child.cmd.Process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.child.ended
	p.note(record.Down, disk)
	if d := p.parties[0]; d.IsDevice() {
		return stage.SwapDisk(p.s.Dir.Device(int(d.Circle), int(d.Slot)), disk)
	}
	if disk == plan.Empty {
		return os.RemoveAll(p.s.Dir.Hub(int(p.parties[0].Slot)))
	}
	return nil
}

func (p *process) Pause() error {
	defer p.note(record.Down, "")
	return p.brake.pause(true)
}

func (p *process) Resume() error {
	p.note(record.Up, "")
	return p.brake.pause(false)
}

func (p *process) finish(ctx context.Context) {
	p.order(stage.Order{Finish: true})
	select {
	case <-p.child.ended:
	case <-ctx.Done():
	}
}

// dismissWait is how long a process gets to unmount and end by itself.
const dismissWait = 10 * time.Second

// dismiss ends the process, if it still runs, and frees the port.
func (p *process) dismiss(wait time.Duration) {
	defer p.socket.Close()
	defer p.packets.Close()
	if p.child == nil {
		return
	}
	p.child.expected.Store(true)
	_ = p.child.orders.Close()                     // closed already if it has ended
	_ = p.child.cmd.Process.Signal(continueSignal) // likewise
	timer := time.AfterFunc(wait, func() { _ = p.child.cmd.Process.Kill() })
	defer timer.Stop()
	<-p.child.ended
}
