# `check` crashed on a phased mix of equal jobs that list layouts

Kind: a crash and a wrong answer. Status: fixed before it was released.

Found by a model that tried the fixes of layouts. With `together: [a, a]`, phases and two layouts, `check` ended in a traceback, or listed half of each job's size for a phase that held it whole.

Cause: equal tenants are one job whose `copies` is derived. Taking that job in one of its layouts went back to what was stated, and restored only its GPUs and its model.

Fix: it restores `copies` too. Test: `test_equal_tenants_that_list_layouts_keep_their_size_in_a_phase_that_holds_them`, in `tests/simulate/test_together.py`.
