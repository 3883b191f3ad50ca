package content

// A node is a Ref with its offset in the file.
type node struct {
	Ref
	at int64
}

func (n node) end() int64 { return n.at + n.Size }

// A cursor finds nodes by offset. It is safe for concurrent use.
type cursor struct {
	lists *lists
	root  Ref
}

// descend goes from the root towards the leaf that holds off, and returns the
// first node for which stop is true, or the leaf. off must lie in the file.
func (c cursor) descend(off int64, stop func(node) bool) (node, error) {
	n := node{Ref: c.root}
	for n.height() > 0 && (stop == nil || !stop(n)) {
		list, err := c.lists.open(n.Ref)
		if err != nil {
			return node{}, err
		}
		i := 0
		for ; n.at+list.entries[i].Size <= off; i++ {
			n.at += list.entries[i].Size
		}
		n.Ref = list.entries[i]
	}
	return n, nil
}
