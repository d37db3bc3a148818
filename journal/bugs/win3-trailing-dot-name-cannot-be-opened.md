# win3: a name that ends in a period or space was listed over SMB, but did not open

**Found by** a model testing SMB.

**Cause.** The mapping of names had no inverse, and lacked the final period and space, and bytes that are not UTF-8. win4 and win9 have the same cause.

**Fix.** Every incoming name passes `unescapeName`, and each stored name has a form that it maps back. Raw bytes use U+EF80 to U+EFFF: U+F080 to U+F0FF has the Symbol font's characters, which people paste into names.

Macs have already stored escapes as such. Escaping those again would be injective, but would show their names as garbage. So such a name keeps its form if that resolves to the very entry, which costs a lookup per such entry
in a listing. Notifications and a handle's path always use the short form.

**Test.** `TestEachListedNameOpensItsOwnFile` with random names, `FuzzEscapeName` and `TestStoredEscapeKeepsItsName`.
