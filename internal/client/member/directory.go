package member

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// maxDirectorySize is the size in bytes of the largest export, which has room for 30 groups for each of 30,000 people.
const maxDirectorySize = 128 << 20

// Membership is one row of an export of a firm's directory.
type Membership struct {
	Line int
	// Person is empty in the only row of a group without people.
	Person, Group string
}

// ParseDirectory reads CSV whose first row names the columns "person" and "group", among any others. It accepts what
// spreadsheets save: UTF-8 or UTF-16, any line ending, commas, semicolons or tabs, a "sep=" line, and empty rows.
func ParseDirectory(source io.Reader) ([]Membership, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), maxDirectorySize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxDirectorySize {
		return nil, errcode.New(errcode.TooLarge, "the directory is larger than %d bytes", maxDirectorySize)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	if first, _, _ := bytes.Cut(text, []byte("\n")); bytes.HasPrefix(first, []byte("sep=")) {
		text = text[len(first):] // The line numbers stay.
	}
	for _, separator := range ",;\t" {
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord = separator, -1
		if columns, _ := readRow(reader); countColumns(columns, "person") == 1 && countColumns(columns, "group") == 1 {
			return readMemberships(reader, columns)
		}
	}
	return nil, errcode.New(errcode.InvalidArgument, `the first row must name one column "person" and one column "group"`)
}

// readRow returns the trimmed fields of the next row that is not empty.
func readRow(reader *csv.Reader) ([]string, error) {
	for {
		fields, err := reader.Read()
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		if err != nil || strings.Join(fields, "") != "" {
			return fields, err
		}
	}
}

func countColumns(columns []string, name string) (count int) {
	for _, column := range columns {
		if strings.EqualFold(column, name) {
			count++
		}
	}
	return count
}

func readMemberships(reader *csv.Reader, columns []string) (rows []Membership, err error) {
	findColumn := func(name string) int {
		return slices.IndexFunc(columns, func(column string) bool { return strings.EqualFold(column, name) })
	}
	personIndex, groupIndex := findColumn("person"), findColumn("group")
	var failures syncErrors
	for {
		fields, err := readRow(reader)
		if errors.Is(err, io.EOF) {
			return rows, errors.Join(failures.join(), checkEmptyGroups(rows))
		}
		if err != nil {
			return nil, errors.Join(failures.join(), errcode.New(errcode.InvalidArgument, "%v", err))
		}
		line, _ := reader.FieldPos(0)
		if len(fields) <= max(personIndex, groupIndex) || len(fields) > len(columns) && strings.Join(fields[len(columns):], "") != "" {
			failures.add(errcode.New(errcode.InvalidArgument, "line %d has %d fields, expected %d", line, len(fields), len(columns)))
			continue
		}
		row := Membership{Line: line, Person: fields[personIndex], Group: strings.TrimPrefix(fields[groupIndex], chain.GroupPrefix)}
		if err = ValidateGroupName(row.Group); row.Person != "" {
			err = errors.Join(chain.ValidateName("person name", row.Person), err)
		}
		if err != nil {
			failures.add(fmt.Errorf("line %d: %w", line, err))
		}
		rows = append(rows, row)
	}
}

// checkEmptyGroups fails for a row without a person whose group has people, because the export has then lost a name.
func checkEmptyGroups(rows []Membership) error {
	hasPeople := map[string]bool{}
	for _, row := range rows {
		hasPeople[row.Group] = hasPeople[row.Group] || row.Person != ""
	}
	var failures syncErrors
	for _, row := range rows {
		if row.Person == "" && hasPeople[row.Group] {
			failures.add(errcode.New(errcode.InvalidArgument, "line %d has no person, but other rows of group %q have one", row.Line, row.Group))
		}
	}
	return failures.join()
}
