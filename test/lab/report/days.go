package report

import (
	"fmt"

	"lockbox/test/lab/check"
)

// Days is the part of a report on people who move between devices. Each share is from 0
// to 1, and has beside it the best that the plan allows, with a depot and without.
type Days struct {
	Deposited    Spread `json:"deposited_ms"`
	DepositFloor Spread `json:"deposited_floor_ms"`
	There        Spread `json:"there_ms"`

	ThereOf          int     `json:"there_of"`
	ThereShare       float64 `json:"there_share"`
	ThereBest        float64 `json:"there_best"`
	ThereBestNoDepot float64 `json:"there_best_no_depot"`
	// ThereBestUnasked is ThereBest without what a removed device left, which has to be recovered.
	ThereBestUnasked float64 `json:"there_best_unasked"`

	// Absent has the saves that were not there, by reason, the commonest first.
	Absent []Absent `json:"absent"`

	SyncedOf          int     `json:"synced_10s_of"`
	SyncedShare       float64 `json:"synced_10s_share"`
	SyncedBest        float64 `json:"synced_10s_best"`
	SyncedBestNoDepot float64 `json:"synced_10s_best_no_depot"`

	TookWorkOf          int     `json:"took_work_of"`
	TookWorkShare       float64 `json:"took_work_share"`
	TookWorkBest        float64 `json:"took_work_best"`
	TookWorkBestNoDepot float64 `json:"took_work_best_no_depot"`

	TurnedAway int `json:"evicted_calls_refused"`
	SlipsLeft  int `json:"evicted_slips_left"`

	SlowestDeposits []string `json:"slowest_deposited"`
	SlowestThere    []string `json:"slowest_there"`
}

func days(v *check.Verdict) *Days {
	d := &Days{
		Deposited: spread(v.Deposited), DepositFloor: spread(v.DepositFloor), There: spread(v.There),
		Absent: absences(v), TurnedAway: v.TurnedAway, SlipsLeft: v.SlipsLeft,
		SlowestDeposits: slowest(v.Plan, v.Deposited, nil), SlowestThere: slowest(v.Plan, v.There, nil),
	}
	d.ThereOf, d.ThereShare, d.ThereBest, d.ThereBestNoDepot = fractions(v.ThereShare)
	d.ThereBestUnasked = float64(len(v.There)) / float64(max(1, d.ThereOf))
	d.SyncedOf, d.SyncedShare, d.SyncedBest, d.SyncedBestNoDepot = fractions(v.SyncedShare)
	d.TookWorkOf, d.TookWorkShare, d.TookWorkBest, d.TookWorkBestNoDepot = fractions(v.TookWork)
	return d
}

func fractions(s check.Share) (of int, got, best, bestNoDepot float64) {
	whole := float64(max(1, s.Of))
	return s.Of, float64(s.Got) / whole, float64(s.Best) / whole, float64(s.BestNoDepot) / whole
}

func (d *Days) shares() string {
	row := func(name string, of int, got, best, bestNoDepot float64) string {
		return fmt.Sprintf("%-18s %8d %10.1f %10.1f %18.1f\n", name, of, 100*got, 100*best, 100*bestNoDepot)
	}
	return fmt.Sprintf("\n%-18s %8s %10s %10s %18s\n", "share (%)", "of", "got", "best", "best, no depot") +
		row("there in 10 s", d.ThereOf, d.ThereShare, d.ThereBest, d.ThereBestNoDepot) +
		fmt.Sprintf("%-38s %10.1f\n", "  with no `recover`", 100*d.ThereBestUnasked) +
		row("synced in 10 s", d.SyncedOf, d.SyncedShare, d.SyncedBest, d.SyncedBestNoDepot) +
		row("took work", d.TookWorkOf, d.TookWorkShare, d.TookWorkBest, d.TookWorkBestNoDepot) + d.absences() +
		fmt.Sprintf("\ndepots refused %d calls of evicted devices, and ended with slips for %d\n", d.TurnedAway, d.SlipsLeft)
}
