package wire

// MaxEntryConditions bounds the work of one ChangeNamespaceRequest.
const MaxEntryConditions = 64
