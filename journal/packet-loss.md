# How does a step keep its speed when every link loses packets?

With 0.5% loss on every link, 0.5.0 kept 40% of its speed on 16 machines. A step of four rounds sends about 4,000 packets with data, so it
loses 20, and each round waits for the unluckiest of 240 connections.

## What Linux does

From the source of Debian 12's 6.1, in `net/ipv4`:

| Lost | Sent again after | Where |
| --- | --- | --- |
| A packet with others behind it | A round trip, and a timer of 2 ms or more if fewer than three follow | `tcp_rack_detect_loss` |
| The last of several, while two or more are unacknowledged | Two round trips and 2 ms | `tcp_schedule_loss_probe` |
| The only unacknowledged one: any small frame, and a tail whose others were acknowledged | Two round trips and **200 ms** | The same |
| A repeat with nothing behind it | **200 ms**. There is no probe during a recovery, and the window may have no room for new data | The same, and `tcp_cwnd_reduction` |

`TCP_RTO_MIN_US` shortens the 200 ms, but 6.1 lacks it. A route's `rto_min` needs root.

## Options

`python -m bench.mesh` with rounds of 2.5, 0.01, 3.2 and 5 MB and no computing, as median, mean and longest step in ms. Each is one run of 60 to 150 steps
with CUBIC. The 16 namespaces have links of 1 Gbit/s and share four cores. Packets are up to 60,000 bytes, as on the real machines.

| With 0.5% loss | 16 namespaces | 16 machines of 4 cores | 16 of 8, some with a quarter of their time stolen |
| --- | --- | --- | --- |
| Calm, for comparison | 99 to 108 | 55, 60, 139 | 130, 130, 235 |
| One connection | 151, 177, 407 | 64, 85, 286 | |
| A least timeout of 10 ms, on a new kernel | | 53, 56, 109 | |
| An empty frame after 1 ms without an acknowledgement | 122, 142, 497 | 65, 93, 703 | |
| ... after 5 ms | | 60, 76, 274 | |
| ... two or three at a time | 129, 166, 330 | 58, 76, 292 | |
| A twin connection repeats all that is unacknowledged | 140, 139, 190 | | |
| ... after an empty frame, once the link should have drained | 134, 135, 173 | | 161, 169, 261 |
| **... after an empty frame at 1.5 ms** | **126, 129, 184** | | **145, 146, 232** |
| ... at 3.5 or 5 ms | 135, 136, 221 | | 154, 154, 227 |

Empty frames alone cure the third row of the first table and not the fourth: by the means, about one step in ten still took 200 ms more, and
that is how often one of 20 repeats is lost. The twin cures both, but repeats a whole frame where the kernel repeats a packet. So a lane does both.
Up to 4 KiB go to the twin at once. Where the kernel allows, the least timeout is 20 ms besides, on the keepers' connections too.

| The chosen design, without a least timeout | Calm | Lossy | One connection, lossy |
| --- | --- | --- | --- |
| Debian's 6.1.0-61 itself, emulated: 3 machines, 2% loss | 47, 48, 70 | 50, 55, 262 | 61, 111, 433 |
| Packets of 1,500 bytes, 0.5% of them lost: 8 namespaces, bound by their cores | 169, 171, 298 | 164, 168, 286 | 273, 276, 814 |
| One round of 40 MB on 8 namespaces, 0.5% loss | 326, 326, 332 | 366, 361, 479 | |

A whole job of 10 workers on 5 namespaces, with the least timeout, made 16.9 and 16.6 steps a second calm, and in turns with that 17.6 and 14.5 at 0.5% loss.

Not built: sending every small frame twice, which doubles their packets to save 2 ms; and repeats by UDP, which leave the next frames stuck behind the hole.

## Keepers and etcd

A step needs two of three keepers, and etcd's leader one of two followers, so one stalled connection holds up nothing. A call to etcd that
goes unanswered for 100 ms is repeated at the next member. Commits trail the steps, so that wait is hidden too. These connections
therefore have no twins. That is reasoned, and was not measured by itself.

## Congestion control

The system's choice stays. BBR, the real machines' default, took 57 and 58 ms calm where CUBIC and Reno took 45 to 57, and 78 with losses and a
least timeout where CUBIC took 53. In 16 namespaces it took three times as long, and in 8 a tenth to a third more. But a whole step took 216 ms with BBR and 214 with Reno. A host may not choose CUBIC,
since it gives up its capabilities: three jobs on real machines never linked because an experiment asked for it.

## What was wrong on the way

- **Looking at the acknowledgements every 2 ms** cost calm rounds 8% where cores were short. A lane now looks every 15 ms and waits 30, until the host's connections lose over 0.1%.
- **Staying on the twin.** Full queues drop packets too, and a connection that was only slow then had 4 MB repeated: rounds of 40 MB took 351 and 374 ms against 326. With
  a return to whichever twin is ahead, and 512 KiB unsent at most, they take 331 and 336.
- **Acknowledgements are not prompt** on a one-way connection. One came after several looks, so the receiver now asks for each with `TCP_QUICKACK`.

## Links that flap, or pass only small packets

Both seem well whenever they are heard. The second chokes on the next probe of 64 KiB, times out after 3 s, and connects again.

| Option | Verdict |
| --- | --- |
| Count evictions | Not built. It blames pauses and restarts on the link, and misses outages shorter than the silence limit |
| Probes on a lane of their own, which go unanswered while pings pass | Not built. It would tell the two faults apart, but does nothing for flaps |
| **The leader counts the times it loses touch with a host that kept running** | Chosen. Pings say for how long their sender has stood still |

In namespaces, a link that dropped packets over 1,200 bytes was named after 3 outages in 10 s. At first an outage ended only after 0.15 s in touch.
Such a link is in touch for as little as 0.22 s, which is probably why one of three runs never named it. A second return within one outage now ends it too.
On a leader that was a keeper too, naming took 17 s, and the longest gap was 2.4 s. A keeper that was down for 1 s in 3 was named after 8 s.
A pair that flapped got its work back after each probation, since only members' conflicts counted. Now a benched machine's do as well.

## The thresholds

The second connection repeats within a few milliseconds once a host loses over 0.1% of its packets.

Lent parents, copies of parents and steps on their way to the keepers yield a machine's link to the step's own frames. While it is busy they get a sixteenth as much.

## What an operator sees

Linux can take 200 ms to resend a lost packet, so hosts resend it sooner on a second connection. Each host therefore has 12 connections to every other.
Losses that all links share blame no machine.
