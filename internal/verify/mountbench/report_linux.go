package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// cell has the runs of one system in one row.
type cell struct {
	values         []float64
	hasWrongResult bool
}

type row struct {
	title  string
	isTime bool
	cells  map[string]cell
}

// readRows returns the rows in the order of their first measurement.
func readRows(input io.Reader, roundTrip time.Duration) (rows []row, err error) {
	for decoder := json.NewDecoder(input); decoder.More(); {
		var m measurement
		if err := decoder.Decode(&m); err != nil {
			return nil, err
		}
		isTime := m.Unit == unitMilliseconds
		if isTime && roundTrip > 0 {
			m.Unit, m.Value = "round trips", m.Value/1000/roundTrip.Seconds()
		}
		title := m.Name + ", " + m.Unit
		index := slices.IndexFunc(rows, func(r row) bool { return r.title == title })
		if index < 0 {
			index, rows = len(rows), append(rows, row{title, isTime, map[string]cell{}})
		}
		previous := rows[index].cells[m.System]
		rows[index].cells[m.System] = cell{append(previous.values, m.Value), previous.hasWrongResult || m.WrongCount > 0}
	}
	return rows, nil
}

func (c cell) getMedian() float64 {
	sorted := slices.Sorted(slices.Values(c.values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func formatNumber(value float64) string {
	switch {
	case value < 1:
		return fmt.Sprintf("%.2f", value)
	case value < 100:
		return fmt.Sprintf("%.1f", value)
	}
	return message.NewPrinter(language.English).Sprintf("%.0f", value)
}

// formatCell returns the median, the range and a factor that is above 1 if system is better than baseSystem.
func (r row) formatCell(system, baseSystem string) string {
	c, base := r.cells[system], r.cells[baseSystem]
	if len(c.values) == 0 {
		return ""
	}
	text := fmt.Sprintf("%s (%s-%s)", formatNumber(c.getMedian()), formatNumber(slices.Min(c.values)), formatNumber(slices.Max(c.values)))
	switch {
	case c.hasWrongResult:
		return text + " wrong results"
	case system == baseSystem || len(base.values) == 0:
		return text
	case r.isTime:
		return text + " " + formatNumber(base.getMedian()/c.getMedian()) + "x"
	}
	return text + " " + formatNumber(c.getMedian()/base.getMedian()) + "x"
}

func writeReport(output io.Writer, input io.Reader, systems []string, roundTrip time.Duration) error {
	rows, err := readRows(input, roundTrip)
	if err != nil {
		return err
	}
	lines := []string{"Work | " + strings.Join(systems, " | "), "---" + strings.Repeat(" | ---", len(systems))}
	for _, r := range rows {
		texts := []string{r.title}
		for _, system := range systems {
			texts = append(texts, r.formatCell(system, systems[0]))
		}
		lines = append(lines, strings.Join(texts, " | "))
	}
	_, err = fmt.Fprintf(output, "| %s |\n", strings.Join(lines, " |\n| "))
	return err
}
