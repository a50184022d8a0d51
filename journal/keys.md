# Which key may vouch for what, and where do secrets lie?

0.3.3 derived everything from one secret, which every job's plug-ins can read and every `run` folder held. That made three leaks: an authority
that people import into browsers could sign for any site until 2120, a copy of a run could forge a conviction, and the dashboard's cookie was the token.

## Two authorities

`replace-keeper` promises a new address without a restart, and tokens pin the authority's key. Both pull against name constraints.

| Option | Verdict |
| --- | --- |
| Constrain the one authority | Running members of etcd would refuse a new address. And jobs could still derive the key |
| Keep its key in a file that is not copied to the machines | The Slurm example, and any administrator who works on a node, would leave it where jobs can read it |
| A second authority for browsers, cross-signed by the first | One chain serves all, but nodes could not talk once the browsers' certificate had expired |
| A second authority whose key is never stored, with the certificate chosen by the name in the handshake | Chosen |

Only the last was built. A key that does not exist needs no guarding. The price is a new import when an address changes or after 825 days, and that
clients of 0.3.3, which send no such name, cannot reach an upgraded HTTPS cluster. A kind of name that the constraints do not mention is free, so a
cluster of host names excludes all IP addresses, and one of IP addresses permits only `.invalid`. OpenSSL's strict mode, the verifier of `cryptography`
and Chromium accept the chain.

## Rotation

A job's manifest fixes its workers' public keys, so a new secret would have made every unfinished job's signatures wrong. Old secrets are kept as
*retired*, and a host takes the one that gives the manifest's first key. The first version left researchers' tokens in force, since they are random and
not derived. Writing the manual's steps showed the hole: whoever had the old keys could have made an administrator's token. A token now names the secret that it was made under.

## A run's secret

Whoever can resume a run can sign for its workers. So "a copy cannot forge" means that a copy alone cannot resume.

| Option | Verdict |
| --- | --- |
| New keys at each resume, named in the chain | Any holder of a copy could resume it, and add a forged conviction |
| Beside the folder, or in an extended attribute | Travels with a copy of the parent, or with `cp -a` |
| Delete it when the run ends | A copy of a stopped run still has it, and a finished run could not be extended |
| One secret for all of a user's runs | Handing over one run would hand over all |
| A file for each run in the user's state folder | Chosen |

The price: a container that forgets its home cannot resume. The refusal names the file. The keys that machines know each other by are now made
at each start. `simulate` keeps keys that follow from the seed, because its records are meant to repeat.

## Sessions

A random session in the cookie would end at sign-out, but until then any other port of the host could read the dashboard with it. So the dashboard keeps
its session in local storage, which is bound to the port, and sends it as a header. A link cannot send a header. One-time tickets would have broken reloading,
so a browser that follows a link to a report gets a small page that asks again and becomes the report. Sessions lie in a node's memory: in etcd, signing
out would need a quorum, and on disk an old disk could bring one back. The price is signing in again after that node restarts.
