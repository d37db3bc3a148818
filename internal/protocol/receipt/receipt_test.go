package receipt_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestEveryFieldOfPutIsForwardedAndAuthenticated(t *testing.T) {
	fields := new(wire.PutRequest).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Name() == "forwards" || field.Name() == "origin" {
			continue
		}
		encoded := protowire.AppendVarint(protowire.AppendTag(nil, field.Number(), protowire.VarintType), 1)
		if field.Kind() == protoreflect.MessageKind {
			encoded = protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), nil)
		} else if field.Kind() == protoreflect.BytesKind {
			encoded = protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), []byte{1})
		}
		request := &wire.PutRequest{}
		require.NoError(t, request.UnmarshalVTUnsafe(encoded))
		require.NotEqual(t, receipt.HashPut(&wire.PutRequest{}), receipt.HashPut(request), "CopyPut lacks field %s", field.Name())
	}
}

func TestKeysDifferByIdentityAndProcess(t *testing.T) {
	values := map[string]bool{}
	for _, secret := range []receipt.Secret{receipt.NewSecret(), receipt.NewSecret()} {
		for _, client := range []rpc.Peer{
			{Role: rpc.RoleClient, Name: "a"}, {Role: rpc.RoleClient, Name: "b"}, {Role: rpc.RoleClient, Name: "a", IsMember: true}, {Role: rpc.RoleMeta, Name: "a"},
		} {
			key := secret.DeriveKey(client)
			values[string(key.ComputeAuthenticator(nil))], values[string(key.ComputeReceipt(nil))] = true, true
		}
	}
	require.Len(t, values, 16)
}
