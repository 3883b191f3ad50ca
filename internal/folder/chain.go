package folder

// chains keeps lists of versions by name. The lists are threaded through the
// versions, so they cost no memory of their own, and a version is in at most one.
type chains map[string]*Version

func (c *chains) add(v *Version) {
	if *c == nil {
		*c = chains{}
	}
	if v.next = (*c)[v.Name]; v.next != nil {
		v.next.prev = v
	}
	(*c)[v.Name] = v
}

func (c *chains) remove(v *Version) {
	if v.next != nil {
		v.next.prev = v.prev
	}
	switch {
	case v.prev != nil:
		v.prev.next = v.next
	case v.next != nil:
		(*c)[v.Name] = v.next
	case len(*c) == 1:
		*c = nil // a map never gives its memory back
	default:
		delete(*c, v.Name)
	}
	v.prev, v.next = nil, nil
}

// collect appends the versions called name.
func (c chains) collect(out []*Version, name string) []*Version {
	for v := c[name]; v != nil; v = v.next {
		out = append(out, v)
	}
	return out
}
