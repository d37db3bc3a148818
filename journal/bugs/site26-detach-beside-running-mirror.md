# site26: after a detach beside a running mirror, nothing was copied while the lag stayed below a second

Found by a model testing the operator's tools, with `mirror detach; mirror run`. **A promotion lost every later file and held snapshot.**

- **Cause:** a detach drops the hidden snapshots, from which shards index changes. The second mirror attached the standby again before the first had noticed, so that one took the empty list of changed volumes for proof that all were current.
- **Fix:** `isAttached`. Each progress report and each commit of a round follows a read of the primary that shows no detach, recovery or promotion since the mirror loaded its volumes. A detach already trimmed the catalog log past every cursor,
  so this needs no new field, and works with servers of the last release. A volume also stays behind until the primary's answer names the standby's checkpoint as its own.
- **Cost:** none. The mirror made those reads before.
- **Tests:** `TestMirrorCopiesChangesAfterDetachAndSecondMirror`, a step of `TestRandomHistories`, and `TestDetachBetweenAnyTwoStepsOfMirror`, which detaches before each of a mirror's first 40 requests.
