# Using only as many client threads as the load needs

**Problem.** Connections were dealt to all the client threads, up to eight of each kind, and each thread woke every half millisecond to find a request or two.
Nine brokers at a tenth of `peak` took 6.7 cores on those threads, with only two of each kind.

| option | verdict |
|---|---|
| Fewer threads by default | One producers' thread gave a p99 of 24 ms at half `peak`, where two give 9. |
| Send only new connections to the threads in use | A producer keeps its connection for days. Reasoned only. |
| **Move connections between requests** | Chosen (6b730f7). Consumers' connections already moved once, so this only asks before every request. |

With a switch that changed every second in one run, the nine brokers took 11.95 cores with connections dealt to all threads, and 9.68 with them gathered.
Ack p99 was 8.3 and 8.4 ms. A broker with the default threads of a large machine should gain more, which was not measured.

**A burst** was the reason not to build this earlier: it would meet one thread until an average showed it. So a thread that has not slept for 8 ms calls for all the others
by itself, before its next request. They are given up again only after a calm second. A thread that merely lost its processor does the same, and that costs only CPU.
The p99 of a burst that follows a quiet spell was not measured against the old way.

**Order.** A connection moves only when all its earlier requests are answered. Otherwise two routers could bring a producer's batches to a shard in the wrong order.
A producer that always has requests in flight therefore waits once, for one acknowledgement.

**What a thread knew of a connection** had to go with it, or be shared.

| what | now |
|---|---|
| its fetch session, and the rest of what is known of the client | goes along |
| the gaps that refusals have left in its sequences | one table for the broker, which only a refusal locks |
| its share of the thread's memory | is empty when it moves, but for requests that are not yet begun |

**The price.** The budgets of memory are for each thread, so connections that are gathered share one: 256 MiB for requests and responses, and 64 MiB for fetch sessions.
