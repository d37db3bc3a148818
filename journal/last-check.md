# The last check of feature level 4

## Question for many machines

With huge pages restored and the later fixes, is the main job's p99 at full size that of 1509c7b3? And does the backlog after a leader's kill at 40,000/s stay below
[the 7.5 s](full-size-time.md#at-the-limits) that two shards with one successor caused? A smaller cluster [could not tell](bugs/heap2-huge-page-advice.md#result), so the size is that of [the earlier runs](full-size-time.md#method).
