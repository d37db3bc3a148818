# tool6: `revoke-server` exited with 5 after taking effect

**Found by** a model testing the operator's tools, as a lead.

**Symptom and cause.** With a server unreachable, `cluster revoke-server` exited with 5, "nothing has changed", although the revocation was saved and in force elsewhere. It and `cluster renew` call each
server directly, and so bypassed the tracking of [effects](hist5-definite-error-after-effect.md).

**Fix.** Both record their effect, and exit with 6.

**Tests.** `TestUndeliveredServerRevocationExitsWith6` failed before. The same change adds interruption tests of `add-meta`, `move-shard`, `backup restore` and `force-rejoin`, which found nothing.
