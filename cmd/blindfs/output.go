package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func isTerminal(stream io.Writer) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// escapeText replaces control characters and invalid UTF-8 by Go escape sequences, so that text
// from a file name cannot drive a terminal.
func escapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// newNameFormatter returns a function that quotes unprintable names if output is a terminal, and
// otherwise returns them unchanged.
func newNameFormatter(output io.Writer) func(string) string {
	if !isTerminal(output) {
		return func(name string) string { return name }
	}
	return func(name string) string {
		if escapeText(name) != name {
			return strconv.QuoteToGraphic(name)
		}
		return name
	}
}

// printJSON also escapes the control characters that package json leaves for a terminal to interpret.
func printJSON(output io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if character == '\n' || strconv.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	_, err = output.Write(append(escaped, '\n'))
	return err
}

// getRawName returns name if JSON cannot hold it as a string, and otherwise nil.
func getRawName(name string) []byte {
	if utf8.ValidString(name) {
		return nil
	}
	return []byte(name)
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// formatBytes returns a size in binary units, such as "1.5 MiB".
func formatBytes[Number int64 | uint64 | float64](byteCount Number) string {
	value, exponent := float64(byteCount), 0
	for ; value >= 1024; exponent++ {
		value /= 1024
	}
	if exponent == 0 {
		return fmt.Sprintf("%.0f B", value)
	}
	return fmt.Sprintf("%.1f %ciB", value, "KMGTPEZ"[exponent-1])
}

func newWarningPrinter(command *cobra.Command) func(error) {
	return func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(err.Error())) }
}
