// Package wire holds the protobuf messages that nodes exchange and store, and declares the RPC
// methods that carry them. The .proto files are the protocol reference.
//
// No message contains plaintext, a name, a key, a true length or an offset within a block.
package wire

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate
