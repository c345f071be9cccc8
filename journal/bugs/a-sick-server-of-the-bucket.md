# One sick server of the bucket stopped sealing

**Found by** the independent tester of outside services.

**How it showed.** A server answered 503 and kept its connections open. The bucket's name was changed to a healthy one, which got no request in two minutes.

**Cause.** A connection went back to its pool whatever its answer was, and the pool hands out the one that was used last.

**Fix.** A connection is not used again after an error of the server's, unless that only asks the client to slow down. The next one looks the name up again. reqwest does not say which connection it used, so there all idle ones go.
A longest life for connections was suggested too. It would add a timer, and a server that answers well needs no leaving.

**Test.** `test_sealing_goes_on_beside_a_sick_server_of_the_bucket`.

**Cost.** One new connection for each such error. Behind a proxy it is one for each idle connection.
