package files

import (
	"errors"
	"fmt"
	"path"
	"sync"
	"syscall"

	"lockbox/internal/rules/ignore"
)

// RestIsSaved ends the error of an import that has saved all but the items that it names.
const RestIsSaved = "(the rest is saved)"

// misfits are the items of an import that do not fit their places, such as a file under a name
// that is no directory. It is safe for concurrent use.
type misfits struct {
	mu    sync.Mutex
	named error
	count int
}

// add returns why if the import must stop even so: the item
// has the rules for those that follow. Rules whose directory has no place cover nothing that has one.
func (m *misfits) add(name string, why error) error {
	if path.Base(name) == ignore.FileName && !errors.Is(why, syscall.ENOTDIR) {
		return fmt.Errorf("%w (without those rules, the rest is not saved)", why)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.count++; m.named == nil {
		m.named = why
	} else if m.count <= misfitsNamed {
		m.named = fmt.Errorf("%w; %w", m.named, why)
	}
	return nil
}

const misfitsNamed = 5

// err is called once the import has ended.
func (m *misfits) err() error {
	switch {
	case m.count == 0:
		return nil
	case m.count > misfitsNamed:
		return fmt.Errorf("%w; and %d more %s", m.named, m.count-misfitsNamed, RestIsSaved)
	}
	return fmt.Errorf("%w %s", m.named, RestIsSaved)
}
