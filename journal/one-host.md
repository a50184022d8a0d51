# One host for one computer

## The problem

`run` started four hosts on one computer. Each applied and hashed the state, and they sent each other sums over TCP, with a barrier at every
round. `--machines 1` was quicker, but has one keeper, and keeps the copies of its parents on the disk that they are to outlive.

## The design

| Decision | Why | Instead of |
| --- | --- | --- |
| Four disks as before: three keepers, and the host by itself | No one loss takes both the host and a vote | The host on a keeper's machine |
| The host writes its copies straight to the keepers' disks | They are on one computer, and a copy is checked against its hash | A new call to keepers, with two tags and two copies of every byte |
| An equal share of copies in every step, in rounds of up to 100 steps | The main job wrote 64 MB of them in each of 12 steps, to the device that commits wait for. Now it is 8 MB in each | The first 12 steps of 50, which spares a replay aggregates that are cheap here |
| The launcher keeps the dead host's arena, as an unread descriptor in a socket | A killed host replays nothing, and a step pays nothing for that | More frequent copies. An index of the slots, written in each step |
| The launcher keeps a starter with PyTorch loaded | It loads beside the checks of the spec, so the first start gains too | A spare host that waits |
| A host that is paused for 5 s is killed | With four hosts its workers would have moved by then, so a run stays live | A stall until somebody wakes it |
