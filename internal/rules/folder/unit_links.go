package folder

// A relinking keeps the hard links inside a state as it is copied. They get other inodes, so that a write to
// one side of a conflict does not reach the other.
type relinking struct {
	// firsts has the new id of each file that was first linked, and untaken those that no member has got yet.
	firsts, untaken map[FileID]FileID
}

// keptInode returns the inode that v says it has, if a copy of v can say so for the same device. v may be nil.
func keptInode(v *Version) Inode {
	if v != nil {
		if said, on := v.linkedBy(); said != "" && on == v.stand().Author {
			return said
		}
	}
	return ""
}

func (p *Plan) newRelinking(s *state) (*relinking, error) {
	r := &relinking{map[FileID]FileID{}, map[FileID]FileID{}}
	for i := range s.members {
		if said := keptInode(s.members[i].from); said != "" {
			id, err := p.newID()
			if err != nil {
				return nil, err
			}
			r.firsts[FileID([]byte(said))], r.untaken[FileID([]byte(said))] = id, id
		}
	}
	return r, nil
}

// take returns the id that a file's copy must have, or zero if any will do.
func (r *relinking) take(old FileID) FileID {
	defer delete(r.untaken, old)
	return r.untaken[old]
}

// relink gives m, the copy of a version, its inode.
func (r *relinking) relink(m *Meta, from *Version) {
	if said := keptInode(from); said != "" {
		first := r.firsts[FileID([]byte(said))]
		m.SetField(inodeTag, string(first[:])+string(said[len(first):]))
	}
}
