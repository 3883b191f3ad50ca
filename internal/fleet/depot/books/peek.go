package books

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

// Peek returns the changes to each book in the home of a hub that has stopped, leaving out any book that lacks some. It writes nothing.
func Peek(fsys disk.FS) (map[circle.ID][]depot.Pages, error) {
	chains := map[circle.ID]*chain{}
	for _, dir := range []string{booksDir, journalDir} {
		names, err := fsys.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			file, err := salvage(fsys, path.Join(dir, name))
			if err != nil {
				return nil, err
			}
			blocks, _ := parseBlocks(file)
			blocks, _ = distinct(blocks)
			for _, block := range blocks {
				for i, p := range block.parts {
					if chains[p.circle] == nil {
						chains[p.circle] = new(chain)
					}
					chains[p.circle].extend(block.parts[i : i+1])
				}
			}
		}
	}
	whole := map[circle.ID][]depot.Pages{}
	for id, c := range chains {
		if !c.broken {
			whole[id] = c.changes
		}
	}
	return whole, nil
}
