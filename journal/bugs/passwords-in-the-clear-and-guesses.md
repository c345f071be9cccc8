# Passwords reached the admin port in the clear, and guesses had no limit

**Found by** the review of what the documents called limits.

**How it showed.** A browser sent its password over plain HTTP, although the broker had a certificate. And a wrong password cost 100 ms on its own connection only, so many connections guessed as fast as the broker could hash.

**Cause.** The admin port had no TLS, and nothing counted failures.

**Fix.** The admin port tells TLS from plain HTTP by the first byte, so probes, commands and older brokers go on as before. With a certificate, it neither asks for nor takes a password in the clear from another machine.
Each pair of address and user gets ten wrong passwords a second. Beyond that any attempt waits 3 s, since to answer a right password sooner would tell the guesser as much as before.
At first such attempts were hung up on. That is a hard limit, but it can end an honest KafkaJS. With the wait, a guesser who holds all 4,096 places for logins can still try about 1,400 passwords a second.
A limit for each address, or for each user, would let a stranger lock others out. For the same reason a pair that has logged in is exempt.

**Tests.** `test_a_password_can_reach_the_admin_port_over_tls`, `test_guesses_on_many_connections_are_slowed_down_and_lock_nobody_out`, `a_guesser_is_held_to_its_pace_and_holds_up_nobody_else`.

**Cost.** The table takes 2 MiB. A remote browser or proxy must use `https://`. A guesser who shares an address with the real user is not limited once that user has logged in, and can delay its first login.

**Later, the limit became hard.** With the wait of 3 s, 100 connections made 600 guesses in 17 s. Wrong passwords of one pair now wait in one line of 50 places, which moves at ten a second.
An attempt that finds it full is hung up on after 3 s, whether it is right or wrong. One that finds room is answered at once if it is right, and a fleet's right passwords take no place.
So only the first login from the address of a guesser with over 50 connections can be broken off. The limit is still for each broker, address and user. `test_more_connections_make_no_more_guesses` failed before.

An independent tester logged in from one address as one user, which that broker had not seen yet, on a crowded machine. Beside one client with an old password, none of 3,000 logins was hung up on.
Beside 200 such clients, 4 of 3,000 were hung up on once. A lone right client beside those 200 needed seven attempts and 19 s, since it competes with them for each place. SCRAM cannot tell an old password from a new guess.
