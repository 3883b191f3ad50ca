package folder

import "syscall"

// PutBehind saves the file or link that e describes as a conflict copy of path, which never takes
// the name. It is for a version that a program has taken away without having seen it.
// It leaves no Subject, since the content need not be here.
func (p *Plan) PutBehind(path string, e *Entry) error {
	n, err := p.resolve(path, p.t.enterDir)
	if err != nil {
		return err
	} else if n.in == nil {
		return syscall.EISDIR
	}
	return p.draftAgain(e, n.link(), asideRank)
}

// draftAgain drafts a new file that has a past version's bytes and attributes.
func (p *Plan) draftAgain(e *Entry, at Link, rank int16) (err error) {
	m := Meta{Kind: e.Kind, Parent: at.Parent, Name: at.Name, Rank: rank, Content: e.Content, Mode: e.Mode, MTime: e.MTime}
	if m.File, err = p.newID(); err != nil {
		return err
	}
	m.editExtra(func(x *Extra) { x.Xattrs, x.Target = e.Xattrs(), e.Target() })
	m.SetOrigin(e.Version.inPlace())
	p.draft(&m, nil)
	return m.Validate()
}
