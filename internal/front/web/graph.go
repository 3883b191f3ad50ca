package web

import (
	"fmt"
	"slices"

	"lockbox/internal/front/api"
)

// The graph's grid, in CSS pixels. The list beside it has rows of rowHeight.
const (
	rowHeight = 80
	laneWidth = 24
)

// A graph is a membership log, laid out with the newest record on top.
type graph struct {
	Width, Height int
	Nodes         []graphNode
	Edges         []string // SVG paths
}

type graphNode struct {
	api.Record
	X, Y int
}

// layOut takes records with each after its parents. Every edge has a lane to
// itself from child to parent, so no line passes behind an unrelated record.
func layOut(records []api.Record) graph {
	type edge struct {
		from graphNode
		to   string // "" marks a free lane
	}
	var lanes []edge
	free := func() int {
		i := slices.IndexFunc(lanes, func(e edge) bool { return e.to == "" })
		if i < 0 {
			i, lanes = len(lanes), append(lanes, edge{})
		}
		return i
	}
	x := func(lane int) int { return lane*laneWidth + laneWidth/2 }

	g := graph{Height: len(records) * rowHeight}
	for _, record := range slices.Backward(records) {
		lane := slices.IndexFunc(lanes, func(e edge) bool { return e.to == record.ID })
		if lane < 0 {
			lane = free()
		}
		node := graphNode{record, x(lane), len(g.Nodes)*rowHeight + rowHeight/2}
		g.Nodes = append(g.Nodes, node)
		for i, e := range lanes {
			if e.to == record.ID {
				g.Edges = append(g.Edges, edgePath(e.from, x(i), node))
				lanes[i] = edge{}
			}
		}
		for i, parent := range record.Parents {
			if i > 0 {
				lane = free()
			}
			lanes[lane] = edge{node, parent}
		}
	}
	g.Width = len(lanes) * laneWidth
	return g
}

// edgePath bends out of from into the lane at x, and out of that into to.
func edgePath(from graphNode, x int, to graphNode) string {
	const bend = rowHeight / 2
	return fmt.Sprintf("M%d %dQ%d %d %d %dV%dQ%d %d %d %d",
		from.X, from.Y, x, from.Y, x, from.Y+bend, to.Y-bend, x, to.Y, to.X, to.Y)
}
