package mount

import "lockbox/internal/rules/folder"

// Most programs save by writing a new file and renaming it over the old one. By
// the time of the rename the new bytes have been stored and sent, so sharing
// chunks takes a guess: the large file last read or replaced in that directory.
// A wrong guess costs reading that file's lists of chunks, once.

// modelSize is the size from which a guess is worth making.
const modelSize = 512 << 10

func (n *node) offerAsModel() {
	if n.kind == folder.File && n.size >= modelSize && n.attached() {
		n.parent.dir.model = n.name
	}
}

// findModel is called with both locks, after each change to f.
func (ch *changer) findModel(f *openFile) {
	dir := f.node.parent.dir
	if dir.model == "" || f.model != nil || f.node.stored.exists() || f.node.size < modelSize {
		return
	}
	if model, err := dir.view.Open(ch.ctx, dir.model); err == nil {
		if f.model = model; model.Local && model.Lease().Replica() == f.lease.Replica() {
			f.editor.Resemble(model.Content)
		}
	}
	dir.model = ""
}
