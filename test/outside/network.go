package outside

import (
	"fmt"
	"slices"

	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// A path is one direction between two nodes.
type path struct{ from, to *proctest.Node }

// between returns the paths that join two sets of nodes, in both directions.
func between(these, those []*proctest.Node) (paths []path) {
	for _, a := range these {
		for _, b := range those {
			paths = append(paths, path{a, b}, path{b, a})
		}
	}
	return paths
}

func nodes(machines []*machine) (list []*proctest.Node) {
	for _, m := range machines {
		list = append(list, m.Node)
	}
	return list
}

func names(nodes []*proctest.Node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return list
}

func (r *run) block(paths []path) {
	for _, p := range paths {
		r.world.Drop(p.from, p.to)
	}
}

// unblock leaves the wall standing.
func (r *run) unblock(paths []path) {
	for _, p := range paths {
		if !slices.Contains(r.wall, p) {
			r.world.Pass(p.from, p.to)
		}
	}
}

// sever blocks some paths, in place of any other fault of the network.
func (r *run) sever(o trace.Outage, paths []path) {
	r.restore(nil)
	r.begin(o, nil, func() { r.block(paths) }, func() { r.unblock(paths) })
}

// drop loses what one machine sends to another.
func (r *run) drop(from, to *machine) {
	r.sever(trace.Outage{Kind: "drop", Nodes: []string{from.Name}, Others: []string{to.Name}}, []path{{from.Node, to.Node}})
}

// cut parts these machines from all others. Hubs and the admin take a side at
// random, unless the machines are to be alone.
func (r *run) cut(alone bool, machines ...*machine) {
	inside := nodes(machines)
	for _, hub := range r.hubs {
		if !alone && r.rng.IntN(3) == 0 {
			inside = append(inside, hub.Node)
		}
	}
	if r.org != nil && !alone && r.rng.IntN(2) == 0 {
		inside = append(inside, r.org.Admin)
	}
	r.part(inside)
}

// part cuts some nodes off from the rest.
func (r *run) part(inside []*proctest.Node) {
	outside := nodes(slices.Concat(r.all, r.hubs))
	if r.org != nil {
		outside = append(outside, r.org.Admin)
	}
	outside = slices.DeleteFunc(outside, func(n *proctest.Node) bool { return slices.Contains(inside, n) })
	r.sever(trace.Outage{Kind: "cut", Nodes: names(inside), Others: names(outside)}, between(inside, outside))
}

// raiseWall leaves the members no way to each other but a hub's relay. They are
// restarted behind it, or the round would end before they gave up their links.
func (r *run) raiseWall() {
	members := nodes(r.members)
	for i, m := range r.members {
		r.kill(m)
		r.wall = append(r.wall, between(members[i:i+1], members[:i])...)
	}
	r.block(r.wall)
	r.restoreAll()
	r.trace.Walls = append(r.trace.Walls, trace.Wall{Round: r.round, Nodes: names(members)})
	for _, m := range r.members {
		r.world.Eventually(m.Name+" reaches the others by relay", func() error {
			var devices []struct{ Online, Relayed bool }
			m.get(&devices, "devices")
			relayed := 0
			for _, d := range devices {
				if d.Online && d.Relayed {
					relayed++
				}
			}
			if relayed != len(members)-1 {
				return fmt.Errorf("it lists %+v", devices)
			}
			return nil
		})
	}
}

func (r *run) lowerWall() {
	wall := r.wall
	r.wall = nil
	r.unblock(wall)
}
