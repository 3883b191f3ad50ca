package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

type adminHubConfigCmd struct {
	Addr string `arg:"" help:"The hub's address, as listed."`
	Out  string `required:"" placeholder:"FILE" help:"Where to write it. It holds the hub's key."`
}

func (c *adminHubConfigCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		tryHubs(ctx, a) // A restored home learns here of the hubs' new keys. At first no hub is up.
		file, err := a.Operator.HubConfig(c.Addr)
		if err != nil {
			return err
		}
		if err := writePrivate(c.Out, file); err != nil {
			return err
		}
		return e.result(map[string]string{"hub": c.Addr, "file": c.Out}, func() {
			e.printf("Copy %s to that machine, and run `lockbox hub --config FILE` there.", c.Out)
		})
	})
}

type adminHubsCmd struct {
	List    hubsListCmd    `cmd:"" default:"1" help:"Show each hub's health."`
	Add     hubsAddCmd     `cmd:"" help:"Add a hub to the list."`
	Remove  hubsRemoveCmd  `cmd:"" help:"Take a hub off the list, which revokes its key."`
	Replace hubsReplaceCmd `cmd:"" help:"Swap one hub for another, or give it a new key."`
	Site    hubsSiteCmd    `cmd:"" help:"Say which site a hub is in."`
	Vouch   hubsVouchCmd   `cmd:"" help:"Say that hubs which lost their disks, or are new, now know the whole fleet."`
}

type hubsListCmd struct{}

func (hubsListCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		hubs := a.Fleet.Health(ctx)
		var unready []string
		for _, h := range hubs {
			if h.State != "ready" {
				unready = append(unready, h.Addr)
			}
		}
		err := e.result(hubs, func() { printHubs(e, hubs) })
		if err == nil && unready != nil {
			err = waitError(fmt.Errorf("not ready: %s", strings.Join(unready, ", ")))
		}
		return err
	})
}

func printHubs(e *env, hubs []admin.HubHealth) {
	var rows [][]string
	named := 1 // The sites have a column if there are any.
	if slices.ContainsFunc(hubs, func(h admin.HubHealth) bool { return h.Site != "" }) {
		named++
	}
	for _, h := range hubs {
		counts := []string{fmt.Sprint(h.Devices), fmt.Sprint(h.Circles), fmt.Sprint(h.Peers)}
		if h.State == "down" || h.State == "refused" {
			counts = []string{"?", "?", "?"}
		}
		rows = append(rows, slices.Concat([]string{h.Addr, h.Site}[:named], []string{h.State}, counts, []string{h.Error}))
	}
	e.table(append([]string{"HUB", "SITE"}[:named], "STATE", "DEVICES", "CIRCLES", "PEERS"), rows)
}

type hubsAddCmd struct {
	Addr    []string `arg:"" help:"The new hub's host and port."`
	Site    string   `placeholder:"NAME" help:"The site that it is in."`
	Without []string `placeholder:"ADDR" help:"Go on without a listed hub that is gone for good."`
}

func (c *hubsAddCmd) Run(ctx context.Context, e *env) error {
	return changeHubs(ctx, e, admin.HubChange{Add: c.Addr, Site: c.Site, Without: c.Without})
}

type hubsRemoveCmd struct {
	Addr    []string `arg:"" help:"The hub's address, as listed."`
	Without []string `placeholder:"ADDR" help:"Go on without the word of a listed hub, and give up what only it has."`
}

func (c *hubsRemoveCmd) Run(ctx context.Context, e *env) error {
	return changeHubs(ctx, e, admin.HubChange{Remove: c.Addr, Without: c.Without})
}

type hubsReplaceCmd struct {
	Old     string   `arg:"" help:"The hub's address, as listed."`
	New     string   `arg:"" help:"The new hub's address, which may be the same."`
	Without []string `placeholder:"ADDR" help:"Go on without a listed hub that is gone for good."`
}

func (c *hubsReplaceCmd) Run(ctx context.Context, e *env) error {
	return changeHubs(ctx, e, admin.HubChange{Remove: []string{c.Old}, Add: []string{c.New}, Without: c.Without})
}

type hubsSiteCmd struct {
	Addr string `arg:"" help:"The hub's address, as listed, or several with commas between them."`
	Name string `arg:"" help:"The site, such as eu-west, or \"\" for none."`
}

func (c *hubsSiteCmd) Run(ctx context.Context, e *env) error {
	return relist(ctx, e, nil, nil, func(op *admin.Operator) error { return op.SetSites(ctx, strings.Split(c.Addr, ","), c.Name) })
}

func changeHubs(ctx context.Context, e *env, c admin.HubChange) error {
	return relist(ctx, e, c.Remove, c.Add, func(op *admin.Operator) error { return op.Relist(ctx, c) })
}

// relist makes a change that removes and adds some hubs, and says what is left to do.
func relist(ctx context.Context, e *env, remove, add []string, change func(*admin.Operator) error) error {
	return e.asAdmin(func(a *admin.Admin) error {
		before := a.Hubs().Hubs
		if err := change(a.Operator); err != nil {
			return err
		}
		unheard := []string{}
		if u := a.Operator.Announce(ctx); u != nil { // A new hub has the list in its file.
			unheard = slices.DeleteFunc(u.Hubs, func(addr string) bool { return slices.Contains(add, addr) })
		}
		var addrs []string
		for _, hub := range a.Hubs().Hubs {
			addrs = append(addrs, hub.Addr)
		}
		var waiting error
		if len(unheard) > 0 {
			waiting = &admin.Unheard{Hubs: unheard}
		}
		return cmp.Or(e.result(map[string]any{"serial": a.Hubs().Serial, "hubs": addrs, "unheard": unheard}, func() {
			e.printf("List %d has %s, and is on its way to the devices.", a.Hubs().Serial, text.Count(len(addrs), "hub"))
			for _, addr := range add {
				e.printf("Run `lockbox admin hub-config %s --out FILE`, and start that hub with the file.", addr)
			}
			if len(addrs) == 1 && slices.Contains(remove, addrs[0]) {
				e.printf("Keep its home, of which no other hub has a copy.")
			}
			if a.Locking.HasPolicy() && len(add) > 0 && len(add)+len(unheard) > 1 {
				e.printf("Do so now: while two listed hubs are not running, some devices cannot unlock.")
			}
			if a.Locking.HasShares() && len(remove)+len(add)+len(unheard) > 0 {
				e.printf("Once the listed hubs are up, run `lockbox admin restore-shares`, which gives them the shares of sleeping devices and of standbys that they lack.")
			}
			for _, addr := range remove {
				if slices.Contains(add, addr) {
					continue
				} else if i := slices.IndexFunc(before, func(h org.Hub) bool { return h.Addr == addr }); i >= 0 && a.Operator.Unreached(before[i].Key) {
					e.printf("%s did not answer, so any circle or deposit that only it had is given up. Stop it if it runs.", addr)
					if a.Locking.HasPolicy() {
						e.printf("Wipe its disk, which keeps its pieces of unlock shares. Devices that such hubs could unlock count as sealed again once they have run.")
					}
				} else {
					e.printf("Stop %s once its devices have left, which takes a few seconds.", addr)
				}
			}
		}), waiting)
	})
}

type adminStatusCmd struct{}

func (adminStatusCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		overview := a.Fleet.Overview
		if !e.json {
			overview = func(ctx context.Context) (*admin.Overview, error) { return a.Fleet.Glance(ctx, 0) }
		}
		o, err := overview(ctx)
		if err != nil {
			return err
		}
		list := a.Hubs()
		if o.Uncounted != nil {
			return fmt.Errorf("%w: `lockbox admin hubs` says more", o.Uncounted)
		}
		var asking []admin.CircleRef
		for _, r := range o.Requests {
			asking = append(asking, admin.CircleRef{User: r.User})
		}
		return cmp.Or(e.result(struct {
			Organisation string `json:"organisation"`
			Root         string `json:"root"`
			*admin.Overview
		}{list.Org, list.CurrentRoot().String(), o}, func() {
			e.table(nil, [][]string{
				{"Organisation", list.Org},
				{"Root key", list.CurrentRoot().String()},
				{"Users", fmt.Sprint(o.Users)},
				{"Devices", fmt.Sprintf("%d, of which %d online", o.Devices, o.Online)},
				{"Open evictions", fmt.Sprint(o.OpenCount)},
				{"Asking for a new phrase", someUsers(asking)},
				{"Circles that disagree", someUsers(o.Disagreeing)},
				{"Circles of one device", someUsers(o.Alone)},
			})
			e.printf("")
			printHubs(e, o.Hubs)
		}), o.Partial.Err())
	})
}

// someUsers counts circles, and names the first few.
func someUsers(circles []admin.CircleRef) string {
	const few = 5
	out, separator := fmt.Sprint(len(circles)), ": "
	for _, c := range circles[:min(len(circles), few)] {
		out, separator = out+separator+c.User, ", "
	}
	if len(circles) > few {
		out += " and more (see --json)"
	}
	return out
}
