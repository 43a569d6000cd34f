# An uncabled spare server is refused with words about forwarding

Kind: broken promise. Status: fixed.

Found in tests of vendors' files. The message named two GPUs and `limits.gpu_forwarding`.

The cause: it was one more pair with no route.

The fix: the message names the server, and says that a scattered job may run on it.

The test is the files in `tests/importing/corpus/odd_files.py`.
