package sim

import "lockbox/internal/rules/circle"

// A hub is the part of a real one that bears on the promises: it keeps the
// circle's log, listens to devices by the same rule, and passes records on.
type hub struct{ log *circle.Log }

// dialHub reports whether the process has no more need to dial a hub.
func (p *process) dialHub() bool {
	if p.w.hub == nil || p.stolen != nil {
		return true
	}
	if p.side == 0 && !p.hubUp {
		p.callHub()
	} else if p.side != 0 {
		p.loseHub()
	}
	return p.hubUp
}

func (p *process) loseHub() {
	p.hubUp = false
	p.do(0, 0, func() { p.replica.HubAnswered(false) })
}

// callHub exchanges logs after a moment, if the hub can be reached then.
func (p *process) callHub() {
	w, h := p.w, p.w.hub
	if h == nil {
		return
	}
	w.after(w.upTo(8*w.climate.latency), func() {
		if !p.alive() {
			return
		} else if p.side != 0 {
			p.loseHub()
			p.redial(redialTime)
			return
		}
		asked, offered := p.seen, p.seen.Since(h.log.Heads())
		log, _ := h.log.Hear(p.id(), offered) // a thief's records may be refused
		w.setHubLog(log)
		if p.stolen != nil {
			return
		}
		p.merge(append(log.Tell(p.id(), p.seen.Heads()), log.Rebut(p.id(), p.seen.Heads(), offered)...), func() {
			p.hubUp = true
			if p.replica.HubAnswered(true); p.seen != asked || h.log != log {
				p.callHub()
			}
		})
	})
}

func (w *world) setHubLog(log *circle.Log) {
	if log == w.hub.log {
		return
	}
	if w.hub.log = log; w.depots != nil {
		w.tellKeepers()
	}
	for _, d := range w.devices {
		if d.proc != nil && d.proc.hubUp {
			d.proc.callHub()
		}
	}
}
