package adminapi

import (
	"fmt"
	"net/http"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
)

type list[T any] struct {
	Items   []T            `json:"items"`
	Partial *admin.Partial `json:"partial,omitempty"`
}

func listOf[T any](items []T, err error) (any, error) {
	partial, err := admin.SplitPartial(err)
	return list[T]{append([]T{}, items...), partial}, err
}

func (c *call) clue() (admin.Clue, error) {
	clue := admin.Clue{User: c.in["user"], Device: c.in["device"], Serial: c.in["serial"], Since: c.in.time("since")}
	if err := clue.Check(); err != nil {
		return clue, badRequest("%v", err)
	}
	return clue, nil
}

func (c *call) token() (any, error) { return Caller(c.ctx), nil }

type status struct {
	admin.Overview
	OpenCount int `json:"open_count"`
}

func (c *call) status() (any, error) {
	o, err := c.own.Fleet.Glance(c.ctx, c.in.number("limit"))
	if err != nil {
		return nil, err
	}
	return status{*o, o.OpenCount}, o.Uncounted
}

func (c *call) users() (any, error) {
	return listOf(c.own.Fleet.Search(c.ctx, c.in["q"], c.in.number("limit")))
}

func (c *call) devices() (any, error) {
	if len(c.in) == 0 {
		return nil, badRequest("give a user, a device or a serial number: /v1/members lists the fleet")
	} else if len(c.in) == 1 && c.in["user"] != "" {
		return listOf(c.own.Fleet.Devices(c.ctx, c.in["user"]))
	}
	clue, err := c.clue()
	if err != nil {
		return nil, err
	}
	return listOf(c.own.Evictor.Locate(c.ctx, clue))
}

type members struct {
	list[admin.Device]
	Total    int            `json:"total" doc:"How many pass the filters."`
	Versions map[string]int `json:"versions" doc:"How many of all members run each version."`
}

func (c *call) members() (any, error) {
	byAge := c.in["at_risk"] != ""
	s := &admin.Selection{From: c.in.number("from"), Sieve: dossier.Sieve{Unsynced: byAge || c.in["unsynced"] != "", ByAge: byAge}}
	if version, ok := c.in["version"]; ok {
		s.Sieve.Version = &version
	}
	if c.in["not_seen_days"] != "" {
		s.Sieve.UnseenSince = new(time.Now().UTC().AddDate(0, 0, -c.in.number("not_seen_days")).Unix())
	}
	versions, err := c.own.Fleet.Select(c.ctx, c.in.number("limit"), s)
	if s.From != c.in.number("from") { // Past the end, Select starts again.
		s.Devices = nil
	}
	partial, err := admin.SplitPartial(err)
	return members{list[admin.Device]{append([]admin.Device{}, s.Devices...), partial}, s.Total, versions}, err
}

func (c *call) locks() (any, error) {
	locks, err := c.own.Locking.Locks(c.ctx, c.in["user"], c.in["device"])
	for i := 0; i < len(locks) && c.in["lost"] != ""; i++ {
		var early error
		if locks[i], early = locks[i].Since(c.in.time("lost")); early != nil {
			return nil, badRequest("%v", early)
		}
	}
	return listOf(locks, err)
}

func (c *call) enrolments() (any, error) {
	if c.in["user"] == "" {
		return listOf(c.own.Staff.NeverStarted(c.ctx, ""))
	}
	return listOf(c.own.Staff.Enrolments(c.ctx, c.in["user"]))
}

func (c *call) quotas() (any, error) { return listOf(c.own.Staff.Quotas(c.ctx, c.in["user"])) }

func (c *call) admins() (any, error) { return listOf(c.own.Colleagues.Admins(c.ctx)) }

func (c *call) audit() (any, error) {
	report, err := c.own.Fleet.SpoolAudit(c.ctx, c.in.time("since"), "")
	if report == nil {
		return nil, err
	}
	partial, err := admin.SplitPartial(err)
	if partial != nil && c.in["partial"] == "" {
		err = fmt.Errorf("add partial=true to take the report as it is: %w", partial)
	}
	if err != nil {
		report.Close()
		return nil, err
	}
	kind, write := "text/csv; charset=utf-8", report.WriteCSV
	if c.in["format"] == "json" {
		kind, write = "application/json", report.WriteJSON
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer report.Close()
		if w.Header().Set("Content-Type", kind); write(w) != nil {
			panic(http.ErrAbortHandler) // so that half a report does not pass for the whole
		}
	}), nil
}

func (c *call) evictions() (any, error) {
	if c.in["user"] == "" {
		return listOf(c.own.Evictor.Open(c.ctx, ""))
	}
	return listOf(c.own.Evictor.Evictions(c.ctx, c.in["user"]))
}

func (c *call) previewEviction() (any, error) {
	_, preview, err := c.identify(false)
	return preview, err
}

func (c *call) previewOffboarding() (any, error) {
	_, leaver, err := c.leaver()
	return leaver, err
}

func (c *call) requests() (any, error) { return listOf(c.own.Approvals.List(c.ctx)) }

type review struct {
	admin.Approval
	Plan    []admin.Outcome `json:"plan" doc:"For each row the result is planned, already (done), repeated, or bad with an error."`
	Partial *admin.Partial  `json:"partial,omitempty"`
}

func (c *call) request() (any, error) {
	a, err := c.own.Approvals.Review(c.ctx, c.id)
	if err != nil {
		return nil, err
	}
	plan, err := c.own.Approvals.Plan(c.ctx, a)
	return review{a, plan.Outcomes, plan.Partial}, err
}
