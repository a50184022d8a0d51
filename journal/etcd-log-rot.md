# Telling rot in etcd's log from a torn write

**Problem.** The reader of etcd's log stopped at the first wrong record and took the rest for a torn write. With one flipped bit a disk
ranked as usable at entry 104 while its database had applied 204. Going on alone then cut the log there, and etcd took no write, since it
skips entries that its database already has. `release_space` cut a log at a zeroed sector likewise.

**What etcd does** (`wal/decoder.go` of 3.4.23). A wrong record is torn if one of its sectors is all zero, or if the file ends in it. Any other
is fatal. A length of zero ends the log.

| Option | For | Against |
| --- | --- | --- |
| etcd's rule alone | The same verdict as etcd's | A zeroed sector, a flipped bit in a length and a shortened file all pass as torn |
| Any data after the wrong record is rot | Simple | A power loss may keep a later sector of one write and lose an earlier one, on every disk at once |
| **etcd's rule, and the log must reach the database** | Catches every loss of an applied entry | See below |
| The same, but such a disk may still follow | Loses no disk to the case below | Three more rules in the plan, and a log that is cut below its database |

A follower may apply an entry before its own log has it (etcd's issue 22646), so a crash can leave a sound disk behind its database. The
database must be synced in the instant before the log is. A majority has every applied entry, so this strikes a minority at most, which
then counts as empty and is restored. Two voters, or one, apply nothing that they have not logged.

Only the last 16,000 records were checked, so rot before them was seen only by the code that cut the log. All data is now summed, without
decoding the older records. A full segment of 64 MB takes 0.7 s of CPU to read, as before.
