# Users' wirings broke two checks, in one run of two

Kind: broken promises. Status: open, and with no test that shows either at will.

The whole suite ran twice on the code of `66ed1509`. The first run passed. The second broke two promises, each on a wiring that both a user and the campaign had asked for. Neither lost or changed a score.

**`baselines`, in the run with jumping clocks.** A textbook build was saved as a bound, and then got a user's fine score. It was never screened. A dearer build of its family had a screen, and was never re-checked.
The user's fine score was about as fast, so the answer was sound. Our reading is that the breeder let that score, or the bound, stand in for the missing screen. The promise asks for a screen.

**`durable`, three times in a record with no fault.** A fine score was saved as a challenger, and the marked results listed it, at the same position, with `challenger` false. No other field differed.
The checker allows that once a user has asked for the wiring in that campaign. The campaign had two proposals of it, but we found no such request in the record. They may have been inherited, which we did not check.

Next: bring both about in the simulation, and then mend the breeder and either the marked results or the checker.
