package main

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// writeChunkSize is the most input that write buffers, and so the most that it writes atomically.
const writeChunkSize = 64 << 20

func newWriteCommand(app *application) *cobra.Command {
	var offset sizeFlag
	command := &cobra.Command{
		Use:   "write --offset N PATH",
		Short: "Write standard input at a byte offset, creating the file if needed",
		Long: `Write writes standard input at a byte offset, creating the file if needed. A gap after the end of
the file reads as zeros. Each 64 MiB of input is written atomically.`,
		Example: "  printf hello | blindfs write --offset 4094 /data.bin",
		Args:    cobra.ExactArgs(1),
		RunE: app.withLocations(func(command *cobra.Command, target location) error {
			input, buffer := openInput(command), make([]byte, writeChunkSize)
			readFirstChunk := sync.OnceValues(func() (int, error) { return readChunk(input, buffer) })
			return target.mutateFile(command.Context(), func(file *vfs.File) error {
				byteCount, err := readFirstChunk()
				for position := int64(offset); ; position += writeChunkSize {
					if err == nil && byteCount > 0 {
						_, err = file.WriteAt(buffer[:byteCount], position)
					}
					if err != nil || byteCount < writeChunkSize {
						return err
					}
					app.recordEffect()
					file = file.IgnoreName() // The other chunks follow the first, wherever its file goes.
					byteCount, err = readChunk(input, buffer)
				}
			})
		}),
	}
	command.Flags().Var(&offset, "offset", "offset of the first byte")
	requireFlags(command, "offset")
	return command
}

// readChunk fills buffer, except at the end of input.
func readChunk(input io.Reader, buffer []byte) (int, error) {
	byteCount, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return byteCount, nil
	}
	return byteCount, err
}

// openInput returns standard input as a reader that fails once the command is interrupted.
func openInput(command *cobra.Command) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(command.Context(), func() { writer.CloseWithError(command.Context().Err()) })
	go func() {
		_, err := io.Copy(writer, command.InOrStdin())
		writer.CloseWithError(err)
	}()
	return reader
}
