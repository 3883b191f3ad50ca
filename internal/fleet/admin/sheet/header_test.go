package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func TestAListIsReadInOneWayOrRefused(t *testing.T) {
	for list, want := range map[string]string{
		"user;roles\nann;staff,user\nbob;staff,user\n":                                 "[ann bob]",
		"user,role\nann@x.example,User\nbob@x.example,User\n":                          "[ann@x.example bob@x.example]",
		"Run by,hr\n\nmanager,user\nboss,ann\nManager,User,\n,bob":                     "[ann bob]",
		"User,hr@x.example\n\nmanager,user\nboss,ann\n":                                "line 1 may be a row",
		"User,,hr@x.example\n\nmanager,user\nboss,ann\n":                               "[ann]",
		"Email,Role\nann@x.example,User\nbob@x.example,User\n":                         "no row has the headings",
		"Name,Role\nann,User\nbob,Admin\n":                                             "line 2 has the headings",
		"user,manager\nann,boss\nmanager,user\nboss,bob\n":                             "lines 1 and 3 could each be",
		"user,manager\nann,boss\nmanager;user\nboss;bob\n":                             "lines 1 and 3 could each be",
		"Leavers,\nUser,hr-export\n,\nManager,User\nboss,ann\n":                        "lines 2 and 4 could each be",
		"user,manager\nann@x.example,boss@x.examplemanager,user\nboss,bob\n":           "line 2 cannot be read",
		"manager,user\nboss,annuser,manager\nbob,boss\n":                               "line 2 cannot be read",
		"user,manager\n\"ann\",\"boss\"\ufeff\"manager\",\"user\"\nboss,bob\n":         "line 2 cannot be read",
		"user,manager\nann,boss\n\ufeff\"manager\",\"user\"\nboss,bob\n":               "lines 1 and 3 could each be",
		"user,manager\nann,boss\n\ufeff\"user\",\"manager\"\nbob,boss\n":               "[ann bob]",
		"user,manager\nann,boss\nmanager,email\nboss,bob\n":                            "lines 1 and 3 could each be",
		"user,manager\na@x.example,b@x.example\nboss,email\nb@x.example,c@x.example\n": "line 3 has no address",
		"user,manager\na@x.example,Bo\nline manager,name\nb@x.example,Cy\n":            "line 3 has no address",
		"user,device\na@x.example,pc\nbob,laptop\nc@x.example,pc\n":                    "line 3 could be the title",
		"user,note\n\n,\n": "there are no rows",
	} {
		rows, err := Read(strings.NewReader(list), nobody, "user")
		var users []string
		for _, r := range rows {
			users = append(users, r.Cells[0])
		}
		got := fmt.Sprint(users)
		if err != nil {
			got = err.Error()
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %s, want %s", list, got, want)
		}
	}
}
