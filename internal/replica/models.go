package replica

import (
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/chunks"
)

// Most programs save by writing a new file and renaming it over the old one. The new file replaces
// nothing, so its header does not say whose chunks it shares.

// models has, for this run's new files, the versions that they were cut from.
type models struct {
	of    map[causal.Dot]causal.Ref
	swept int // how many the last sweep left
}

func (m *models) note(d causal.Dot, model causal.Ref, pending causal.Set) {
	const spare = 4096
	if m.of == nil {
		m.of = map[causal.Dot]causal.Ref{}
	} else if len(m.of) >= 2*m.swept+spare {
		maps.DeleteFunc(m.of, func(d causal.Dot, _ causal.Ref) bool { return !pending.Has(d) })
		m.swept = len(m.of)
	}
	m.of[d] = model
}

// Resembles reports whether at least a quarter of a content is in chunks of a model. It reads the lists of both.
func (r *Replica) Resembles(ref, model content.Ref) bool {
	all := r.stock.List(ref, nil, chunks.All()).Bytes
	return all > 0 && r.stock.List(ref, []content.Ref{model}, chunks.Limit{Chunks: chunks.All().Chunks, Bytes: all * 3 / 4}).Bytes <= all*3/4
}

// sourcesOf returns the versions that v may share chunks with: those that it replaces, or else the one that it
// was cut from. Where this run has not written it, that is taken to be the file that it was then renamed over.
func (r *Replica) sourcesOf(v *folder.Version) []causal.Ref {
	tree := r.archive.tree
	if model, ok := r.author.models.of[v.Dot]; ok && r.archive.standsUntil(model, v) {
		return append(slices.Clone(v.Replaces), model)
	} else if len(v.Replaces) > 0 || v.Content.Size <= maxResent {
		return slices.Clone(v.Replaces)
	}
	next := tree.Get(v.ReplacedBy())
	if next == nil || next.Content != v.Content {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(next.Replaces), func(ref causal.Ref) bool { return ref.Dot == v.Dot })
}

// standsUntil reports whether nothing has replaced a model, unless that has v's bytes or is the deletion that
// follows v, of what v's file had so far. Otherwise the members may free it.
func (a *archive) standsUntil(model causal.Ref, v *folder.Version) bool {
	old := a.tree.Named(model)
	if old == nil || old.ReplacedBy() == (causal.Dot{}) {
		return old != nil
	}
	next := a.tree.Get(old.ReplacedBy())
	return next != nil && (next.Content == v.Content || next.Strike && old.IsPart() && next.Author == v.Author)
}
