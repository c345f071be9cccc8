# The command line: topics, groups, users and records without Java

**The problem.** Tried as a new operator would, Weir could not create a topic, show a partition's lag or add a user without a JDK and Maven.
The README's first record needed `kcat`.

## Which protocol

| option | for | against |
|---|---|---|
| new routes on the admin port | no client to write | The port has no TLS, and changes there need the cluster's secret. A second way in would need ACLs of its own. |
| **Kafka's protocol** | The same logins, ACLs and tested handlers as every other client. | It needs a client. |

## Which client

| option | found |
|---|---|
| `rskafka` 0.6 | Its source has no message about groups, settings, ACLs or users: 4 of the 6 commands would have had nothing to call. |
| `rdkafka` | Not tried. It builds librdkafka, which is C and brings its own TLS. |
| **the benchmark's connection, with `kafka-protocol`'s messages** | It was 146 lines, and already spoke every version. It lacked SCRAM. |

The connection moved to `crates/tools/client`, and the benchmark uses it from there. Its producers and consumers stayed behind: they are built to
offer millions of records a second that they make up themselves, and can carry no others. On a shared machine, with TLS, the commands wrote
3 million short lines in 2.9 s and read them in 1.0 s.

`kafka-protocol` also has a codec for batches. Its source shows that it keeps one header of each name, ignores `LogAppendTime`, and drops the end of an
empty batch, which is how a consumer leaves a hole. Its compression features would also have turned on zstd's legacy formats in the broker, since
Cargo unifies features. So `record.rs` is our own.

## Beside rpk

rpk was not installed here, so this is from memory of its manual.

| | rpk | Weir | why |
|---|---|---|---|
| `consume` at the end | waits | stops, unless `--follow` | as `tail` does, so that a script ends |
| a default profile | is read | none | `weir topic delete` beside `weir dev` must not reach production |
| a password | may be a flag | a file, a variable or a prompt | `ps` shows flags |
| deleting a topic | at once | asks, on a terminal | 90 days of records |
| `consume --group` | joins | commits without joining | Joining would take partitions from the live members. |
| templates for records, a schema registry, regular expressions for topics | yes | no | `--json` and `jq` do the first and the last |

## The guide's certificate

`weir bench` refused the certificate that the guide makes. `openssl req -x509` marks a self-signed certificate as an authority's, and
webpki lets no authority be a server. Changing the guide alone would have left every cluster that had followed it. So the client accepts that one error if the very
certificate is trusted, and then checks its names. webpki has checked its dates by then, and a test holds that order.

## `weir status` with a broker down

It still exits with 0: scripts run it to *see* what is wrong, and a report that was given has not failed. `--check` exits with 1, and so does `--wait` when its `--timeout` is up.
So that whoever writes a script learns of that, the plain command ends by naming `--check` whenever something is wrong.

## Beside rpk's commands

| to | with Weir | as with rpk |
|---|---|---|
| create a topic | `weir topic create scans --partitions 100 --set retention.ms=86400000` | `topic create` |
| list topics | `weir topic list` | `topic list` |
| see a topic's settings, leaders and offsets | `weir topic describe scans` | `topic describe -a` |
| change settings, or add partitions | `weir topic alter scans --partitions 200 --unset retention.ms` | `topic alter-config`, `topic add-partitions` |
| delete old records | `weir topic trim scans --before 30d` | `topic trim-prefix` |
| delete a topic | `weir topic delete scans` | `topic delete` |
| [bring back](../docs/undelete.md) a deleted topic or group | `weir topic undelete scans`, `weir group undelete billing` | |
| make a deletion final | `weir topic purge scans`, `weir group purge billing` | |
| write records | `weir produce scans --key-separator : < scans.txt` | `topic produce` |
| read records | `weir consume scans --from 2h --follow` | `topic consume` |
| list groups | `weir group list` | `group list` |
| see members, and each partition's lag | `weir group describe billing` | `group describe` |
| skip records | `weir group advance billing --to end` | `group seek` |
| [read records again](../docs/groups.md#rewinding) | `weir group rewind billing --to 2h` | `group seek` |
| let commits lower a group's offsets | `weir group alter billing --allow-rewind` | |
| start a group over | `weir group delete billing --topic scans` | `group offset-delete` |
| see or abort a [transaction](../docs/transactions.md) | `weir transaction list --open`, `weir transaction abort billing-1` | `cluster txn list` |
| add a user | `weir user create van-17 < password` | `security user create` |
| allow something | `weir acl create van-17 --operation write --topic scans` | `security acl create` |
| complete commands in a shell | `weir completions bash`, or `zsh`, `fish` and others | `generate shell-completion` |
