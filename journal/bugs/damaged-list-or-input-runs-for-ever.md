# A damaged cable list leaves its campaign running for ever, and a new quote with it

Kind: hang. Status: fixed.

Found in tests of workers. One bit changed in a stored cable list, and one in an input. Both campaigns stood still, as did a new quote from the first.

A server never answered a worker's `need` for a damaged record, and a new quote copied the list unchecked.

The server fails the campaign and tells the worker that there is no such text. A new quote checks what it copies, and goes on
without the earlier campaign if that is damaged, which its status says.

The tests are in `tests/service/core/test_damage.py`. Nothing else was tried. A new quote hashes each long list once.
