package dav

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// condition is a lock token or an ETag in an If header.
type condition struct {
	value            string
	isTag, isNegated bool
}

// conditionList is a conjunction of conditions on path, or on the request's path if that is empty.
type conditionList struct {
	path       string
	conditions []condition
}

// The grammar of RFC 4918, section 10.4.2.
const conditionSyntax = `\s*((?i:not))?\s*(?:<([^<>\s]+)>|\[\s*((?:W/)?"[^"]*")\s*\])`

var (
	conditionPattern = regexp.MustCompile(conditionSyntax)
	listPattern      = regexp.MustCompile(`^(?:<([^<>\s]+)>)?\s*\(((?:` + conditionSyntax + `)+)\s*\)\s*`)
)

func parseIfHeader(header string) (lists []conditionList, err error) {
	var path string
	for rest := strings.TrimSpace(header); rest != ""; {
		match := listPattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, newStatusError(http.StatusBadRequest, "If has %q, expected a list of lock tokens and ETags in parentheses", rest)
		}
		if match[1] != "" {
			resource, err := url.Parse(match[1])
			if err != nil {
				return nil, newStatusError(http.StatusBadRequest, "If has an invalid URL: %v", err)
			}
			path = cleanPath(resource.Path)
		}
		list := conditionList{path: path}
		for _, parts := range conditionPattern.FindAllStringSubmatch(match[2], -1) {
			list.conditions = append(list.conditions, condition{value: parts[2] + parts[3], isTag: parts[3] != "", isNegated: parts[1] != ""})
		}
		lists, rest = append(lists, list), rest[len(match[0]):]
	}
	return lists, nil
}
