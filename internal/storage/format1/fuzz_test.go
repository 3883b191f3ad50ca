package format1

import (
	"slices"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// Marks are not signed, so any may be in a store that is to be migrated.
func FuzzMarks(f *testing.F) {
	place := append(make([]byte, 16), 1)
	f.Add(slices.Concat(make([]byte, 16), []byte{1}, place, []byte{1}, place))
	f.Fuzz(func(t *testing.T, data []byte) {
		file := &Version{ID: folder.VersionID{1}, Place: folder.Cut{N: 1}}
		file.Kind, file.Name = folder.File, "f"
		x := &Index{Versions: []*Version{file}, lost: readMarks(nil, compact.NewReader(data))}
		m := x.Migrate(func(content.Ref) bool { return true }, true, 1)
		for _, d := range slices.AppendSeq(slices.Collect(m.Current()), m.History()) {
			if err := folder.ParseMeta(folder.AppendMeta(nil, &d.Meta), new(folder.Meta)); err != nil {
				t.Errorf("%+v: %v", d.Meta, err)
			}
		}
	})
}
