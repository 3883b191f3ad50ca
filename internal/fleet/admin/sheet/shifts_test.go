package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func usable(list string, known func(string) bool) (users []string, err error) {
	rows, err := Read(strings.NewReader(list), known, "user")
	for _, r := range rows {
		if r.Err == nil {
			users = append(users, r.Cells[0])
		}
	}
	return users, err
}

func TestAnUnquotedSeparatorShiftsNobodyIntoTheUsers(t *testing.T) {
	staff := func(name string) bool { return slices.Contains([]string{"boss", "john", "kim"}, name) }
	for list, want := range map[string]string{
		"name,manager,user,note\nKim,boss,kim,retired\nDoe, John,boss,john,\n": "[kim]",
		"name,manager,user,note\nDoe, John,boss,john,\n":                       "[]",
		"name,manager,user,a,b\nKim,boss,kim,,\nDoe, J, Jr,boss,john,,\n":      "[kim]",
		"name,manager,user,note\nDoe, John,boss,stranger,\nKim,boss,kim,\n":    "[kim]",
		"manager,user,note\n1,boss,kim,\n2,boss,john,\n":                       "[]",
		"name,manager,user,note\nKim,boss,kim\nDoe, John,boss,john\n":          "[kim]",
		"name,manager,user,note\nKim,boss,kim,left,\nJohn,boss,john,,\n":       "[kim john]",
		"name,manager,user,note\nKim,boss,kim,left\nJohn,boss,john,,,\n":       "[kim john]",
		"name,user,manager\nKim,kim\nJohn,john,boss\n":                         "[kim john]",
		"user,manager\nkim,boss\njohn,boss,\n":                                 "[kim john]",
	} {
		if users, err := usable(list, staff); fmt.Sprint(users) != want || err != nil {
			t.Errorf("%q: got %v and %v, want %s", list, users, err, want)
		}
	}
}

func FuzzAnUnquotedNameNeverGivesTheManager(f *testing.F) {
	f.Add("Doe, John", "", true)
	f.Add("Doe, John", "", false)
	f.Add("a,b,c", "left", true)
	f.Fuzz(func(t *testing.T, name, note string, padded bool) {
		if strings.ContainsAny(name+note, "\"\r\n@") {
			t.Skip()
		}
		list := "name,manager,user,note\n"
		for _, row := range []string{"Kim,boss@x.example,kim@x.example,", name + ",boss@x.example,john@x.example," + note} {
			if !padded {
				row = strings.TrimRight(row, ",")
			}
			list += row + "\n"
		}
		if users, _ := usable(list, nobody); slices.Contains(users, "boss@x.example") {
			t.Fatalf("%q gives the manager", list)
		}
	})
}
