# Reading what people type

## The problem

Each setting and flag called a parser of its own, and several took text for something that its writer did not mean. `seal.interval = "1M"`
was a month. `kafka.advertise` took a wildcard, a list or a protocol, and gave it to clients. `User:ops` granted nothing. A file from
Windows put a carriage return into every record.

## What was chosen

One crate, `weir-input`, reads durations, addresses, users' names and text for the broker, the commands and the tools.
Text with one sensible meaning is understood, and any other is refused with its cause.

| case | chosen | why not the other way |
|---|---|---|
| `1M` | refused | Some people do mean a month by it. |
| `SSL://host:9093` | refused | Dropping the protocol, as Java does, would connect without the TLS that was asked for. |
| `User:ops` | understood | It has one meaning. |
| a comma in a super user's name | kept | Users' names may contain commas. |
| a byte order mark in a password | dropped | No client could type it. |
| a byte order mark in the cluster's secret | kept, but both spellings are accepted | Stored passwords are locked with those very bytes, and the last release knows only those. Treating it as a change of the secret would need a third lock during a real change. |

`encoding_rs_io` was tried for decoding, since it would also read UTF-16. It waits for three bytes before it gives any, so a first line of
one letter at a terminal would have hung. UTF-16 is refused by name instead.

`humantime` stays, though it is unmaintained. Settings may be a billion years, to mean "never", which is beyond `jiff`'s range. Only one module calls it now.

## Signals

A container's first process gets only the signals that it handles. The broker handled them late, and most commands never did.
Now a first process installs a handler that ends it at once, until some part of the program takes the signals over.

Installing the broker's graceful handler first was the other option. It would make a stop wait until the whole log was read.
Nothing is lost by ending during that, because the proof of the last clean stop is claimed only afterwards. So the graceful handler takes over just there.
