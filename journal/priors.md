# Priors from the screen, and draws by their price

## The result

A fine score weighs the screen's terms and its own runs by their errors.
