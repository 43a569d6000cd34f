"""From a programme's answer, which only counts parts, to the part and the seat of every link."""
