package wire

// MaxEntryConditions bounds the work of one ChangeNamespaceRequest.
const MaxEntryConditions = 64

// MaxPathConditions replaces MaxEntryConditions from feature level 4 on, so that the conditions of a caller leave room
// for those on the directories of their paths.
const MaxPathConditions = 4096
