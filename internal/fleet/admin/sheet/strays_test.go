package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func nobody(string) bool { return false }

func TestNobodysRowIsPassedOverOrReadUnderOtherHeadings(t *testing.T) {
	staff := func(name string) bool { return slices.Contains([]string{"ann", "bob", "boss", "zoe"}, name) }
	for list, want := range map[string]string{
		"a@x.example\nb@x.example\nuser\nz@x.example\n":          "line 1 may be a row",
		"a@x.example,\nuser,note\nz@x.example,left\n":            "line 1 may be a row",
		"ann,\"two\nlines\"\nx,13\" pc\ny,\nuser,note\nzoe,\n":   "line 1 may be a row",
		"ann\nstranger\nuser\nzoe\n":                             "line 1 may be a row",
		"newcomer\nuser\nvisitor\n":                              "line 1 may be a row",
		"ann\n\nuser\nzoe\n":                                     "line 1 may be a row",
		"Leavers\na@x.example,left\n,\nuser,note\nzoe,\n":        "line 2 may be a row",
		"ann,13\" pc\nuser,note,team\nzoe,\n":                    "line 1 may be a row",
		"13\" pc;ann\n\nnote;user\n;zoe\n":                       "line 1 may be a row",
		"\"a,x\nann,\"y\nuser,note,team\nzoe,\n":                 "line 2 may be a row",
		"newcomer,13\" pc\nuser,note,team\nvisitor,\n":           "line 1 may be a row",
		"The \"May\" leavers\nuser\nzoe\n":                       "[zoe]",
		"Leavers\nuser\nzoe\n":                                   "[zoe]",
		"Sent by hr@x.example\nuser\nz@x.example\n":              "[z@x.example]",
		"Starters\n\nuser\nvisitor\n":                            "[visitor]",
		"sep=;\nuser;note\nvisitor;\n":                           "[visitor]",
		"user,manager\nann,boss\nline manager,login\nboss,bob\n": "line 3 has no address",
		"user,manager,note\nann,boss,\nchief,login\nboss,bob\n":  "line 3 has no address",
		"user,manager\nann,boss\nbbo,boss\nzoe,boss\n":           "[ann bbo zoe]",
		"user,note\nann,left\n\nStaying on\nzoe,\n":              "line 4 could be the title",
		"name,user\nA,ann\n,\nStaying,\nZ,zoe\n":                 "line 4 could be the title",
		"user\nann\nStaying:\nzoe\n":                             "line 3 could be the title",
		"user\nann\n\nbbo\nzoe\n":                                "line 4 could be the title",
		"user\nann\nSTAYING\nzoe\n":                              "line 3 could be the title",
		"user\nann\nThose who stay\n\nzoe\n":                     "line 3 could be the title",
		"user\nstranger\nStaying\nzoe\n":                         "line 3 could be the title",
		"user\nann\nStaying \"for now\"\nzoe\n":                  "line 3 could be the title",
		"user\nann\nStaying, for now\nzoe\n":                     "line 3 could be the title",
		"user\nann\nStaying (hr@x.example)\nzoe\n":               "line 3 could be the title",
		"user\nann\n31.12.2030\nzoe\n":                           "line 3 could be the title",
		"name,user\nA,ann\nStaying,\nZ,zoe\n":                    "line 3 could be the title",
		"name,user\nA,ann\nStaying,Staying\nZ,zoe\n":             "line 3 could be the title",
		"name,user\nA,ann\n,\nStaying,keep\nZ,zoe\n":             "line 4 could be the title",
		"name,user\nA,ann\nStaying,keep\n,\nZ,zoe\n":             "line 3 could be the title",
		"name,user\nA,a@x.example\nStaying,keep\nZ,zoe\n":        "line 3 could be the title",
		"user,by\nann,\n\nStaying,hr@x.example\nzoe,\n":          "line 4 could be the title",
		"name,user\nA,ann\nB,bbo\nZ,zoe\n":                       "[ann bbo zoe]",
		"user\na@x.example\nb@y.example\nzoe\n":                  "[a@x.example b@y.example zoe]",
		"user,note\nann,left\n\nChecked by HR\n":                 "[ann Checked by HR]",
		"user,note\nann,theft\nbob,\"\nzoe,\"\n":                 "line 3 opens a quotation mark",
		"user,note\r\nnew,\"\r\nnewer,\"\r\n":                    "line 2 opens a quotation mark",
		"user,note\nann,\"theft\nzoe,a 13\"\n":                   "line 2 opens a quotation mark",
		"user,note\nann,\"left,\nsadly, in May\"\nzoe,\n":        "[ann zoe]",
		"user,note\nann,\"ask\nboss\nfirst\"\n":                  "[ann]",
		"name,user,team\r\n\"A\n(in May)\",ann,x\r\nB,bob,y\r\n": "[ann bob]",
		"name,user,note\n\"A\n\nB\",ann,\"c\nd\"\nZ,zoe,\n":      "[ann zoe]",
		"name,user,note,manager\nA,ann,\"c\nd\",boss\n":          "[ann]",
		"name,user\n\"ann's\nlaptop\",ann\n":                     "[ann]",
		"name,user,team\n\"A,ann,x\nB\",bob,y\n":                 "line 2 opens a quotation mark",
		"name,user,team\n\"A,ann,x\nB\",newcomer,y\n":            "line 2 opens a quotation mark",
		"pc,user\n\"a,ann\nb\",ann\n":                            "line 2 opens a quotation mark",
		"name,user,team\nA,ann,\"x\nB\",bob,y\n":                 "line 2 opens a quotation mark",
		"name,user\nA,ann\n\",bob\n\",zoe\n":                     "line 3 opens a quotation mark",
	} {
		rows, err := Read(strings.NewReader(list), staff, "user")
		var users []string
		for _, r := range rows {
			users = append(users, r.Cells[0])
		}
		if got := fmt.Sprint(users); got != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("%q: got %s and %v, want %s", list, got, err, want)
		}
	}
}

func FuzzAPersonAboveTheHeadingsIsNotPassedOver(f *testing.F) {
	f.Add("left", uint8(1))
	f.Add(`13" pc`, uint8(0))
	f.Add(`"old" pc`, uint8(2))
	f.Fuzz(func(t *testing.T, note string, blanks uint8) {
		list := "ann@x.example," + note + strings.Repeat("\n", 1+int(blanks%3)) + "user,note\nzoe@x.example,\n"
		if rows, err := Read(strings.NewReader(list), nobody, "user"); err == nil && !strings.Contains(strings.ToLower(note), "user") {
			t.Fatalf("%q gives %v", list, rows)
		}
	})
}

func TestAnUnknownUsersDeviceIsOnlyABadRow(t *testing.T) {
	rows, err := Read(strings.NewReader("user,device\na@x.example,pc\nbob,laptop\nc@x.example,pc\n"), nobody, "user", "device")
	if err != nil || len(rows) != 3 {
		t.Errorf("got %v and %v", rows, err)
	}
}
