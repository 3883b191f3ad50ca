package sim

import (
	"slices"
	"time"
)

// This file has the ways in which a device that runs does less: a stall, a freeze, a user's pause and a metered link.

// stall holds a process up so briefly that nobody gives up on it.
func (w *world) stall() {
	if p := w.running(); p != nil && p.held&claimCPU == 0 {
		w.note(p.device, "stall")
		p.held |= claimCPU
		w.after(w.upTo(heartbeat), func() {
			w.stirred = w.now
			p.release(claimCPU)
		})
	}
}

func (w *world) freeze() {
	if p := w.running(); p != nil {
		p.freeze()
		w.after(heartbeat+w.upTo(40*w.climate.gap), p.thaw)
	}
}

// freeze stops a process until thaw, as a signal or a closed lid does. Its peers give up on it.
func (p *process) freeze() {
	w := p.w
	if p.held&claimCPU != 0 {
		return
	}
	w.note(p.device, "freeze")
	p.held, p.frozen = p.held|claimCPU, true
	w.after(heartbeat, func() {
		for _, e := range p.ends() {
			if p.frozen {
				e.other.hangUp()
			}
		}
	})
}

// thaw lets it go on. Its timers and its users' calls may come before its shell notices, and dials afresh.
func (p *process) thaw() {
	w := p.w
	if !p.frozen || !p.alive() {
		return
	}
	w.note(p.device, "thaw")
	p.frozen, w.stirred = false, w.now
	p.release(claimCPU)
	p.do(0, 0, func() { p.replica.Woke() })
	w.after(w.upTo(w.climate.jobDelay), func() {
		p.do(0, 0, func() {
			p.loseHub()
			p.replica.DepotMayAnswer()
			p.dialAll()
		})
	})
}

// ends returns the process's side of each connection.
func (p *process) ends() (ends []*end) {
	for _, c := range p.w.conns {
		if i := slices.IndexFunc(c.ends[:], func(e *end) bool { return e.process == p }); i >= 0 {
			ends = append(ends, c.ends[i])
		}
	}
	return ends
}

// A thrift is what a user has chosen with `pause` and `metered`. It outlasts a restart.
type thrift struct{ paused, metered, everMetered bool }

func (w *world) pause() {
	w.onWriter(func(p *process) {
		p.setPaused(true)
		w.after(w.upTo(40*w.climate.gap), func() { p.setPaused(false) })
	})
}

func (w *world) meter() { w.onWriter(func(p *process) { p.setMetered(!p.metered) }) }

func (d *device) setPaused(on bool) { d.choose("pause", &d.paused, on) }
func (d *device) setMetered(on bool) {
	d.everMetered = d.everMetered || on
	d.choose("metered", &d.metered, on)
}

// choose changes a setting as soon as the device can be told.
func (d *device) choose(what string, setting *bool, on bool) {
	p := d.proc
	if p == nil {
		*setting = *setting && on
		return
	}
	w := p.w
	if p.held&claimCPU != 0 {
		w.after(time.Second, func() { d.choose(what, setting, on) })
	} else if *setting != on && (!on || !w.settling) {
		w.note(d, what, on)
		*setting, w.stirred = on, w.now
		p.do(0, 0, p.applyThrift)
		p.redial(0)
	}
}

func (p *process) applyThrift() {
	p.replica.SetMetered(p.metered)
	p.replica.SetPaused(p.paused)
}

// endPauses has a device do all that it can again.
func (d *device) endPauses() {
	if d.proc != nil {
		d.proc.thaw()
	}
	d.setPaused(false)
	d.setMetered(false)
}
