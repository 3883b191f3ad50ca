package depot

import (
	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot/books"
	rules "lockbox/internal/rules/depot"
)

// Awaited returns what the books in a stopped hub's home still hold for whom. It needs no key, and changes nothing.
func Awaited(home disk.FS) (all []rules.Delivery, _ error) {
	found, err := books.Peek(disk.Sub(home, dir))
	if err != nil {
		return nil, err
	}
	for _, changes := range found {
		book, err := rules.Load(0, rules.Join(changes))
		if err != nil {
			return nil, err
		}
		all = append(all, book.Awaited()...)
	}
	return all, nil
}
