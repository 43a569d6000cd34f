# A damaged zip that is packed with LZMA or bzip2 is not refused in words

Kind: crash. Status: fixed.

Found in testing, with four changed bytes in a zipped cable list. The reader raised the unpacker's own error.

Cause: Only deflate's errors were caught.

Fix: Those of the other two packings are too.

Test: the files in `tests/importing/corpus/pairs.py`.

Cost: none.
