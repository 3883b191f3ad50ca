package content

// A node is a Ref with its offset in the file.
type node struct {
	Ref
	at int64
}

func (n node) end() int64 { return n.at + n.Size }

// A cursor finds nodes by offset. It keeps the lists that it has opened lately,
// and is not safe for concurrent use.
type cursor struct {
	store Store
	root  Ref
	lists map[Ref][]Ref
}

// maxCachedLists, at about 4 KiB each, spans half a gigabyte of data.
const maxCachedLists = 256

// descend goes from the root towards the leaf that holds off, and returns the
// first node for which stop is true, or the leaf. off must lie in the file.
func (c *cursor) descend(off int64, stop func(node) bool) (node, error) {
	n := node{Ref: c.root}
	for n.Level > 0 && (stop == nil || !stop(n)) {
		refs, err := c.children(n.Ref)
		if err != nil {
			return node{}, err
		}
		i := 0
		for ; n.at+refs[i].Size <= off; i++ {
			n.at += refs[i].Size
		}
		n.Ref = refs[i]
	}
	return n, nil
}

func (c *cursor) children(list Ref) ([]Ref, error) {
	if refs, ok := c.lists[list]; ok {
		return refs, nil
	}
	refs, err := getList(c.store, list)
	if err != nil {
		return nil, err
	}
	if c.lists == nil || len(c.lists) == maxCachedLists {
		c.lists = make(map[Ref][]Ref)
	}
	c.lists[list] = refs
	return refs, nil
}
