# A few small requests make a server hold gigabytes in error answers

Kind: security. Status: fixed.

Found in tests of clients. Ten gzipped evaluations of 49 KiB, each with one unknown field whose name was 50 MiB long, left a node holding
2,450 MiB more while their callers stayed connected. Any team's token could send them.

Cause: msgspec's message quotes the whole name, and the answer had all of it. Errors are made outside the middleware that counts answers, so about five
copies stayed for each connection.

Fix: `shortened` cuts every message to 10,000 characters, in the child that raises it and again where any error becomes an answer. At six bytes for
the worst character that is under the 64 KiB below which no answer is counted. It keeps both ends, since the start says where the mistake is and the end
how to mend it. Moving errors inside the counting middleware was weighed: that middleware raises errors of its own, so it needs the other outside it too.

Tests: `test_every_route_refuses_briefly` and `test_a_shortened_refusal_keeps_both_its_ends` in `tests/service/api/test_memory.py`.

Cost: a message of over 10,000 characters loses its middle. The same ten requests now leave the node no larger.
