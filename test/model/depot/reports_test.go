//go:build !race

package depot

import "testing"

// In this model a reader has two saves, and a signer that it never meets stores them and reports.
// The hub may hand over any report or nonce that it has ever had, in any order and any number of times.

const (
	maxReports = 5
	saves      = set(3)
)

type report struct {
	nonce, run int8
	has        set
}

type exchange struct {
	reports [maxReports + 8]report // In the order of their making. The rest are for settling.
	made    int8

	// The reader.
	nonce      int8
	last       int8 // How many reports had been made when the one that it last took was.
	counts     set  // What it counts the signer as a copy of.
	sendsAgain set

	// The signer.
	signer report
}

type reporting struct{ mutant mutant }

func TestReportsInEveryOrder(t *testing.T) {
	check(t, func(m mutant) model[exchange] { return reporting{m} }, map[mutant]string{
		"any-nonce":        "a report counts whatever nonce it quotes",
		"one-nonce":        "the reader keeps its nonce when it takes a report",
		"only-news":        "a signer with nothing new does not answer a new nonce",
		"lack-needs-nonce": "a report is ignored whole unless it quotes the latest nonce",
	})
}

func (reporting) start() exchange { return exchange{nonce: 1} }

func (r reporting) sign(e *exchange) {
	if e.made > 0 {
		before := e.reports[e.made-1]
		if r.mutant == "only-news" {
			before.nonce = e.signer.nonce
		}
		if before == e.signer {
			return
		}
	}
	e.reports[e.made] = e.signer
	e.made++
}

func (r reporting) take(e *exchange, i int8) {
	rep := e.reports[i]
	sameRun := e.last > 0 && e.reports[e.last-1].run == rep.run
	switch {
	case sameRun && i < e.last: // Within one run, a counter does give the order.
	case sameRun, rep.nonce == e.nonce, r.mutant == "any-nonce":
		if !sameRun && r.mutant != "one-nonce" {
			e.nonce++
		}
		e.counts, e.last = rep.has, i+1
	case r.mutant != "lack-needs-nonce":
		e.sendsAgain |= saves &^ rep.has // It may be a replay, which then costs only bytes.
	}
}

func (r reporting) steps(from exchange, yield func(string, exchange)) {
	try := func(possible bool, what string, do func(e *exchange)) {
		if e := from; possible {
			do(&e)
			yield(what, e)
		}
	}
	for v := range versions {
		try(true, "the signer stores a save", func(e *exchange) { e.signer.has |= one(v) })
	}
	for n := range from.nonce {
		try(true, "the signer gets a nonce", func(e *exchange) { e.signer.nonce = n + 1 })
	}
	try(from.made < maxReports, "the signer reports", r.sign)
	try(from.signer.run == 0, "the signer is restored", func(e *exchange) { e.signer = report{run: 1} })
	for i := range from.made {
		try(from.nonce <= maxReports, "the reader gets a report", func(e *exchange) { r.take(e, i) })
	}
}

func (r reporting) wrong(e exchange) string {
	for i := range e.made {
		if after := e; i < e.last {
			if r.take(&after, i); after.last < e.last {
				return "an older report can replace a newer one"
			}
		}
	}
	for range 3 { // An honest hub, and each awake in turn.
		if owed := saves&^e.counts | e.sendsAgain; owed != 0 { // A nonce travels only with what is owed, or idle devices would never rest.
			e.signer.has, e.signer.nonce, e.sendsAgain = e.signer.has|owed, e.nonce, 0
		}
		r.sign(&e)
		r.take(&e, e.made-1)
	}
	switch {
	case e.signer.has != saves:
		return "a restored disk never gets a save again"
	case e.counts != saves:
		return "a save is never called synced"
	}
	return ""
}
